//! Partitions and disks that wait for an operator, or for another zone. Each has a row in `docs/known-issues.md`.

mod known_issues {
    use edgeward_node::{Failure, Level};
    use edgeward_sim::{Ambush, Blow, Cluster, Harm, Nodes, Plan, Step};
    use edgeward_topology::{NodeId, Tolerance, ZoneId};

    const A: NodeId = NodeId(0);
    const B: NodeId = NodeId(1);
    const C: NodeId = NodeId(2);
    const HOME: ZoneId = ZoneId(0);
    /// Far longer than any election or restart takes.
    const PATIENCE_MS: u64 = 60_000;

    fn start() -> Cluster {
        start_as(Plan::calm([3, 3, 1], &[Tolerance::LOCAL]))
    }

    /// Partition 0 is on `A`, `B` and `C`, and is led by `A`.
    fn start_as(mut plan: Plan) -> Cluster {
        plan.settings.placement.follow = false;
        let mut cluster = Cluster::start(plan).expect("no rule is broken");
        cluster.await_catching_up().expect("no rule is broken");
        cluster.try_put(A, 0).expect("no rule is broken").expect("it is calm");
        cluster.settle().expect("no rule is broken");
        cluster.wait(5000).expect("no rule is broken");
        assert_eq!((cluster.leader(0), cluster.members(0)), (Some(A), Nodes::from_iter([A, B, C])));
        cluster
    }

    /// Demands a write at `A`. First it shows that `remedy` is all that the partition lacks.
    fn check_serves_without(mut cluster: Cluster, remedy: impl FnOnce(&mut Cluster)) {
        cluster.wait(PATIENCE_MS).expect("no rule is broken");
        let answer = cluster.try_put(A, 0).expect("no rule is broken");
        remedy(&mut cluster);
        cluster.wait(10_000).expect("no rule is broken");
        cluster.try_put(A, 0).expect("no rule is broken").expect("the remedy works");
        let lacked = matches!(answer, Err(Failure::Unavailable(_) | Failure::TimedOut));
        assert!(!lacked, "it had no quorum: {answer:?}");
        assert!(answer.is_ok(), "{answer:?}");
    }

    #[test]
    #[should_panic(expected = "it had no quorum")]
    fn two_members_that_restart_together_serve_while_their_zone_is_cut_off() {
        let (mut cluster, two) = (start(), Nodes::from_iter([B, C]));
        cluster.isolate(cluster.zone(HOME));
        cluster.inflict_for(Harm::Kill.on(two), 1000);
        check_serves_without(cluster, |it| it.vouch(two).unwrap());
    }

    #[test]
    #[should_panic(expected = "it had no quorum")]
    fn a_member_that_restarts_beside_a_dead_mate_serves_while_another_zone_is_dark() {
        let mut cluster = start();
        cluster.inflict(Harm::PowerCut.on(cluster.zone(ZoneId(2)) | C));
        cluster.inflict_for(Harm::Kill.on(B), 1000);
        check_serves_without(cluster, |it| it.vouch(B).unwrap());
    }

    #[test]
    #[should_panic(expected = "it had no quorum")]
    fn a_host_that_reboots_serves_beside_a_mate_whose_disk_has_stalled() {
        let mut cluster = start();
        cluster.inflict(Harm::StalledLog.on(C));
        cluster.inflict_for(Harm::PowerCut.on(B), 1000);
        check_serves_without(cluster, Cluster::heal);
    }

    #[test]
    #[should_panic(expected = "it is still old")]
    fn an_old_disk_heals_in_a_zone_that_allows_partitions_of_one_member() {
        let mut cluster = start();
        cluster.add_keyspace(Tolerance { f_d: 0, f_z: 0 }).unwrap();
        cluster.wait(2000).unwrap();
        let backup = cluster.take_backup(B);
        cluster.put(0).unwrap();
        cluster.wait(3000).unwrap();
        cluster.put_back_from(backup);
        cluster.wait(PATIENCE_MS).unwrap();
        assert_eq!(cluster.old_disks_found(), 1);
        cluster.try_put(B, 0).unwrap().unwrap();
        assert!(!cluster.old_nodes().contains(B), "it is still old");
    }

    #[test]
    #[should_panic(expected = "it had no quorum")]
    fn a_partition_serves_when_the_zone_to_which_it_is_moving_goes_dark() {
        let mut cluster = start();
        cluster.lay(Ambush { step: Step::Handoff, blow: Blow::Delay(100) });
        cluster.start_move(0, NodeId(3));
        cluster.wait_until(|it| !it.is_ambush_waiting()).unwrap();
        cluster.inflict(Harm::PowerCut.on(cluster.zone(ZoneId(1))));
        check_serves_without(cluster, Cluster::heal);
    }

    #[test]
    #[should_panic(expected = "it had no quorum")]
    fn before_finalize_a_restart_does_without_a_host_that_has_most_of_its_keepers() {
        let mut plan = Plan::calm([2, 5, 1], &[Tolerance::LOCAL]);
        plan.settings.limits.level = Level::TRADES;
        let (mut cluster, host) = (start_as(plan), Nodes::from_iter((5..8).map(NodeId)));
        cluster.join_hosts(host).unwrap();
        cluster.wait(20_000).unwrap();
        cluster.inflict(Harm::Kill.on(host));
        cluster.inflict_for(Harm::Kill.on(Nodes::from_iter([B, C])), 1000);
        check_serves_without(cluster, Cluster::heal);
    }
}
