//! Plays the scripts in `tests/stories`. `REWRITE=1` regenerates what follows each `----`.
//!
//! | command | meaning |
//! |---|---|
//! | `found 6 n1,n2,n3` | six nodes, and a partition with that first configuration |
//! | `campaign n1 n1/n2/n3 [n4]` | n1 campaigns with that intent (`/` parts groups), above n4's promise |
//! | `propose n1 x [MIB]`, `catch-up n1 n4,n5`, `declare n1 TRANSFEREE CONFIGURATION` | a leader's calls |
//! | `read`, `resend`, `remind`, `resign`, `discard`, `checkpoint`, `crash`, `slow-disk`, `sync` | each with a node |
//! | `issue n1`, `lead-first n1` | the first floor gets a ballot of n1's; n1 leads it if it has no record |
//! | `ask n1 n3` | n1 learns n3's intents, as from a pre-vote |
//! | `old-disks`, `back-up n1`, `roll-back n1` | from now on a disk may go back; one is copied, and put back |
//! | `adopt n1`, `be-new n1` | an operator vouches for n1's disk; n1's first run knows that it made it |
//! | `hear-replaced n1 n2`, `hear-returned n1 n2` | n1 hears from an empty disk of n2's; n2 has its first disk again |
//! | `hear-removed n1 n2`, `stop-waiting n1` | n1 hears that n2 was removed; an adopted n1 does without the silent |
//! | `list n1` | n1's keepers note that it has come further than its copy |
//! | `consult n1 n2`, `ask-for-slots n1 n2` | n1 takes a report from n2; it tells the leader n2 of its debts |
//! | `tell n2 n1`, `hear n1 n2` | the two halves of `consult n1 n2` |
//! | `lose-disk n1` | n1 no longer shows that it is alive |
//! | `refresh n1` | n1 takes again the reports that are stale |
//! | `resend n1 n3` | n1 resends while n3 seems to be gone |
//! | `run [FILTER]` | delivers matching packets, and the matching packets they cause |
//! | `deliver FILTER` | delivers and prints the matching packets that are in flight now |
//! | `repeat FILTER` | delivers again the last matching packet that was delivered |
//! | `lose [FILTER]`, `hold FILTER`, `release` | drops packets, sets them aside, brings them back |
//! | `pending`, `show n1,n2` | prints the packets in flight, or the nodes |
//!
//! A filter's words must all match: `n1,n2` (among), `n1>n2,n3` (`*` is anyone), a kind such as
//! `accept`, or `-accept`. Every safety property is checked after every step.

use std::fmt::Write;

use edgeward_paxos::{Ballot, Form, Member, Mistake, Notice, Origin};

use crate::harness::{Action, Event, Packet, World, configuration, members};

#[test]
fn stories() {
    datadriven::walk("tests/stories", |file| {
        let mut story: Option<Story> = None;
        file.run(|case| match &mut story {
            Some(story) if !case.input.starts_with("found") => story.play(&case.input),
            _ => std::mem::take(&mut story.insert(Story::new(&case.input, None)).output),
        });
    });
}

#[derive(Clone)]
pub(crate) struct Story {
    pub(crate) world: World,
    pub(crate) network: Vec<Packet>,
    held: Vec<Packet>,
    delivered: Vec<Packet>,
    output: String,
    may_fail: bool,
}

impl Story {
    /// Plays a script that starts with `found`.
    pub(crate) fn new(script: &str, mistake: Option<Mistake>) -> Self {
        let (first, rest) = script.trim_start().split_once('\n').unwrap();
        let ["found", count, place] = first.split_whitespace().collect::<Vec<_>>()[..] else {
            panic!("a story starts with `found`")
        };
        let world = World::new(count.parse().unwrap(), configuration(place), mistake);
        let (network, held, delivered, output) = Default::default();
        let mut story =
            Self { world, network, held, delivered, output, may_fail: mistake.is_some() };
        story.output = story.play(rest);
        story
    }

    /// Parses a command that is one node's action.
    pub(crate) fn parse(&self, line: &str) -> (Member, Action) {
        let words: Vec<_> = line.split_whitespace().collect();
        let action = match (words[0], &words[2..]) {
            ("campaign", [place]) => {
                Action::Campaign(Ballot::default(), configuration(place), Form::Single)
            }
            ("campaign-in-cohort", [place]) => {
                Action::Campaign(Ballot::default(), configuration(place), Form::Cohort)
            }
            ("campaign", [place, rival]) => {
                let rival = self.world.node(members(rival)[0]).promised_on_disk();
                Action::Campaign(rival, configuration(place), Form::Single)
            }
            ("propose", [value]) => Action::Propose((*value).to_owned().into()),
            ("propose", [value, mebibytes]) => {
                let padding = " ".repeat(mebibytes.parse::<usize>().unwrap() << 20);
                Action::Propose(format!("{value}{padding}").into())
            }
            ("catch-up", [nodes]) => Action::CatchUp(members(nodes)),
            ("declare", [transferee, place]) => {
                Action::Declare(members(transferee)[0], configuration(place))
            }
            ("declare-early", [transferee, place]) => {
                Action::DeclareEarly(members(transferee)[0], configuration(place))
            }
            ("flush", []) => Action::Flush,
            ("issue", []) => Action::Issue,
            ("lead-first", []) => Action::LeadFirst,
            ("read", []) => Action::Read,
            ("resend", []) => Action::Resend,
            ("resend", [gone]) => Action::ResendWithout(members(gone)[0]),
            ("remind", []) => Action::Remind,
            ("ask", [other]) => Action::Ask(members(other)[0]),
            ("resign", []) => Action::Resign,
            ("discard", []) => Action::Discard,
            ("checkpoint", []) => Action::Checkpoint,
            ("offload", []) => Action::Offload,
            ("damage", []) => Action::Damage,
            ("reinstall", [other]) => Action::Reinstall(members(other)[0]),
            ("crash", []) => Action::Crash,
            ("hold-true-copy", []) => Action::HoldTrueCopy,
            ("heal", []) => Action::Heal,
            ("release-fork", []) => Action::ReleaseFork,
            ("recreate", [place]) => Action::Recreate(configuration(place)),
            ("list", []) => Action::List,
            ("back-up", []) => Action::BackUp,
            ("roll-back", []) => Action::RollBack,
            ("consult", [others]) => Action::ConsultEach(members(others)),
            ("tell", [asker]) => Action::Tell(members(asker)[0]),
            ("hear", [reporter]) => Action::Hear(members(reporter)[0]),
            ("lose-disk", []) => Action::LoseDisk,
            ("refresh", []) => Action::Refresh,
            ("hear-replaced", [lost]) => Action::HearReplaced(members(lost)[0]),
            ("hear-returned", [member]) => Action::HearReturned(members(member)[0]),
            ("hear-removed", [member]) => Action::HearRemoved(members(member)[0]),
            ("stop-waiting", []) => Action::StopWaiting,
            ("adopt", []) => Action::Adopt,
            ("be-new", []) => Action::BeNew,
            ("ask-for-slots", [leader]) => Action::AskForSlots(members(leader)[0]),
            ("sync", []) => Action::Sync(usize::MAX),
            _ => panic!("unknown command `{line}`"),
        };
        (members(words[1])[0], action)
    }

    fn play(&mut self, script: &str) -> String {
        for line in script.lines().map(str::trim).filter(|line| !line.is_empty()) {
            self.command(line);
            if self.may_fail && self.world.ledger.violation.is_some() {
                break;
            }
            assert_eq!(self.world.ledger.violation, None, "after `{line}`:\n{}", self.output);
        }
        match std::mem::take(&mut self.output) {
            output if output.is_empty() => "(nothing)\n".to_owned(),
            output => output,
        }
    }

    pub(crate) fn command(&mut self, line: &str) {
        let (verb, rest) = line.split_once(' ').unwrap_or((line, ""));
        let is_meant = |packet: &Packet| is_match(rest, packet);
        match verb {
            "run" => {
                for _ in 0..10_000 {
                    let Some(at) = self.network.iter().position(is_meant) else { return };
                    let packet = self.network.remove(at);
                    self.deliver(packet);
                }
                panic!("messages go round for ever");
            }
            "deliver" | "repeat" => {
                let packets: Vec<_> = match verb {
                    "deliver" => self.network.extract_if(.., |it| is_meant(it)).collect(),
                    _ => self
                        .delivered
                        .iter()
                        .rfind(|it| is_meant(it))
                        .cloned()
                        .into_iter()
                        .collect(),
                };
                assert!(!packets.is_empty(), "no packet for `{line}` in {:#?}", self.network);
                for packet in packets {
                    writeln!(self.output, "{packet:?}").unwrap();
                    self.deliver(packet);
                }
            }
            "lose" => self.network.retain(|packet| !is_meant(packet)),
            "hold" => self.held.extend(self.network.extract_if(.., |packet| is_meant(packet))),
            "release" => self.network.append(&mut self.held),
            "pending" => {
                self.network.iter().for_each(|it| writeln!(self.output, "sent: {it:?}").unwrap());
            }
            "show" => members(rest).into_iter().for_each(|node| self.show(node)),
            "old-disks" => self.world.allow_old_disks(rest.parse().unwrap_or(usize::MAX)),
            "each" => {
                // Such as `each crash n1,n2`, which is a step at each.
                let words: Vec<_> = rest.split(' ').collect();
                for at in words[1].split(',') {
                    self.command(&format!("{} {at} {}", words[0], words[2..].join(" ")));
                }
            }
            "slow-disk" => self.world.set_slow_disk(members(rest)[0], true),
            _ => {
                let (at, action) = self.parse(line);
                self.step(at, action);
            }
        }
    }

    fn deliver(&mut self, packet: Packet) {
        self.delivered.push(packet.clone());
        self.step(packet.to, Action::Receive(packet));
    }

    fn step(&mut self, at: Member, action: Action) {
        for event in self.world.step(at, action) {
            let line = match event {
                Event::Sent(packet) => {
                    self.network.push(packet);
                    continue;
                }
                Event::Led(ballot, place, Origin::Elected { voters, .. }) => {
                    format!("leads {ballot} on {place:?}, elected by {voters:?}")
                }
                Event::Led(ballot, place, Origin::Transferee { from }) => {
                    format!("leads {ballot} on {place:?}, as the transferee of {from}")
                }
                Event::Applied(slot, value) if self.world.node(at).leader().is_some() => {
                    format!("commits {} in slot {}", Packet::list([&value]), slot.0)
                }
                Event::Answered(state) => format!("reads {}", Packet::list(&state)),
                Event::Notice(Notice::Outbid) => "is outbid".to_owned(),
                Event::Notice(Notice::HandedOff { transferee, .. }) => {
                    format!("hands off to {transferee}")
                }
                Event::Notice(Notice::Collected) => "has collected".to_owned(),
                Event::Notice(Notice::Installed(_)) => "installs a snapshot".to_owned(),
                Event::Notice(Notice::Dropped) => "drops its data".to_owned(),
                Event::Notice(Notice::Probe(probe)) => format!("({probe:?})"),
                Event::Notice(_) | Event::Applied(..) => continue,
            };
            writeln!(self.output, "{at} {line}").unwrap();
        }
    }

    fn show(&mut self, at: Member) {
        let node = self.world.node(at);
        let Some(acceptor) = node.acceptor() else {
            return writeln!(self.output, "{at}: no record").unwrap();
        };
        let (log, intents) = (acceptor.log(), acceptor.intents());
        let (promised, floor) = (acceptor.promised(), intents.floor().ballot);
        let live: Vec<_> = intents.live().map(|live| format!("{live:?}")).collect();
        let open = Packet::list(log.from(log.commit().next()).map(|entry| &entry.value));
        let (live, state) = (live.join(" "), Packet::list(node.state()));
        let line = format!("promised={promised} floor={floor} applied={state} open={open}");
        writeln!(self.output, "{at}: {line} live={live}").unwrap();
    }
}

pub(crate) fn is_match(filter: &str, packet: &Packet) -> bool {
    filter.split_whitespace().all(|word| matches(word, packet))
}

fn matches(word: &str, packet: &Packet) -> bool {
    let has = |list: &str, node| list == "*" || members(list).contains(&node);
    if let Some((from, to)) = word.split_once('>') {
        has(from, packet.from) && has(to, packet.to)
    } else if word.starts_with('n') {
        has(word, packet.from) && has(word, packet.to)
    } else {
        word.strip_prefix('-').map_or(word == packet.kind(), |kind| kind != packet.kind())
    }
}
