//! A zone is given up and comes back. `SEEDS=0..5000` runs more, and `SEEDS=7..8` tells one story.

use edgeward_sim::{Sink, lose_zone};

#[test]
fn no_node_that_knows_of_the_fence_answers_from_a_replaced_generation() {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..60".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range");
    let seeds = first.parse::<u64>().expect("a number")..end.parse().expect("a number");
    let (mut replaced, mut failures) = (0, Vec::new());
    for seed in seeds.clone() {
        let print: Sink = Box::new(|line| println!("{line}"));
        match lose_zone(seed, (seeds.end - seeds.start == 1).then_some(print)) {
            Ok(count) => replaced += count,
            Err(violation) => failures.push(format!("seed {seed}: {:.300}", violation.to_string())),
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    println!("{replaced} partitions were replaced");
    assert!(replaced > 0, "no story lost a partition");
}
