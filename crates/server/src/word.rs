//! An operator's word for this node's disk, on its way from a connection to the run.
//!
//! **The run judges the word in the turn in which it acts on it,** since nothing undoes that. An old disk has
//! forgotten revocations too, so the run must first have had its peers' catalog.

use edgeward_api::{Error, Reason};
use edgeward_node::{Catalog, Standing, Status};
use tokio::sync::oneshot;

/// Whether a catalog lets the operator speak.
type Check = Box<dyn Fn(&Catalog) -> Result<(), Error> + Send>;

pub(crate) struct Word {
    pub(crate) accepts_loss: bool,
    pub(crate) check_token: Check,
    pub(crate) answer: oneshot::Sender<Result<(), Error>>,
}

impl Word {
    /// Answers the operator, and returns whether the run must now take the word.
    pub(crate) fn judge(self, status: &Status, catalog: &Catalog) -> bool {
        let verdict = self.check(status, catalog);
        let is_taken = verdict.is_ok();
        self.answer.send(verdict).is_ok() && is_taken
    }

    fn check(&self, status: &Status, catalog: &Catalog) -> Result<(), Error> {
        (self.check_token)(catalog)?;
        let me = status.member.node;
        if status.standing == Standing::Old && !self.accepts_loss {
            let message = format!(
                "the disk of {me} has gone back: add --accept-loss to go on without what it has forgotten"
            );
            return Err(Error::new(Reason::Malformed, message));
        }
        if status.may_have_old_catalog {
            let message = format!(
                "{me} has heard too little from its peers to tell a revoked token: try again, or \
                 run `edgeward disk adopt` on its host, which needs no restart"
            );
            return Err(Error::new(Reason::NotServing, message));
        }
        Ok(())
    }
}
