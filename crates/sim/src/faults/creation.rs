//! Faults that strike a creation half way. The others come too late, and end too soon, for that.

use edgeward_paxos::Member;

use crate::agenda::SECOND;
use crate::{Cluster, Harm, Violation, Way};

impl Cluster {
    /// Begins to create the first partition, and strikes once some node has its first floor.
    pub(crate) fn disturb_a_creation(&mut self) -> Result<(), Violation> {
        let asked = self.dice.pick_from(self.all().iter()).expect("a cluster has nodes");
        let put = self.draw_put(0);
        self.start_asking(asked, 0, put);
        self.advance(2 * SECOND, |cluster| cluster.first_members().is_some())?;
        let Some((holder, members)) = self.first_members() else { return Ok(()) };
        if self.plan.tolerance().f_d > 0 && self.dice.percent(50) {
            return self.wipe_in_turn([holder].into_iter().chain(members));
        }
        let pause = self.dice.scale(1..=200);
        self.wait(pause)?;
        let harm = self.dice.pick(&[Harm::Cut(self.all(), Way::Both), Harm::Pause]);
        // It falls overdue as the load begins, and its members return soon before or after.
        let (length, wait) = (self.dice.within(9500..=12_000), self.dice.within(9000..=10_500));
        self.inflict_for(harm.on(self.zone(self.zone_of(holder.node))), length);
        self.wait(wait)
    }

    /// A member that has a record of the first partition, and all members of its floor.
    fn first_members(&self) -> Option<(Member, Vec<Member>)> {
        self.replicas(self.addresses[0].id(), self.all()).find_map(|(member, replica)| {
            let members = replica.acceptor().intents().floor().configuration.members();
            members.contains(&member).then(|| (member, members.to_vec()))
        })
    }

    /// Each disk goes only once the cluster looks whole, and while no node knows of the partition.
    fn wipe_in_turn(&mut self, members: impl Iterator<Item = Member>) -> Result<(), Violation> {
        for member in members.take(1 + self.plan.tolerance().group_size()) {
            if self.machines[member.node.index()].member == member {
                self.wipe(member.node);
                self.settle_with_homes()?;
            }
            if self.first_members().is_some() {
                return self.recover();
            }
        }
        Ok(())
    }
}
