//! When the certificates that a node depends on end, and what its operator is told of that.

use std::path::Path;

use edgeward_api::node_status::Certificate;
use edgeward_api::node_status::certificate::Kind;
use edgeward_topology::{NodeId, Topology};
use time::{Duration, OffsetDateTime};

use crate::SecretsError;
use crate::certificates::blame;

/// The dates of one certificate. Warnings go by the host's clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Term {
    pub(crate) begins: OffsetDateTime,
    pub(crate) ends: OffsetDateTime,
}

/// Of the certificates in use.
#[derive(Clone)]
pub(crate) struct Terms {
    pub(crate) own: Term,
    pub(crate) authority: Term,
    pub(crate) public: Option<Term>,
    /// Who could open the successor of the node's own. None do if it has no successor.
    pub(crate) openers: Vec<NodeId>,
}

/// How the end of one kind of certificate is announced.
struct Notice {
    kind: Kind,
    days: i64,
    name: &'static str,
    ending_cure: &'static str,
    ended_cure: &'static str,
}

const OWN: Notice = Notice {
    kind: Kind::Node,
    days: 30,
    name: "the node's own certificate",
    ending_cure: "It has not renewed itself: run `edgeward cluster renew`.",
    ended_cure: "Run `edgeward certs issue`, and copy the node's .pem to it.",
};
const REPLACE: &str = "Replace the authority on every node and client: `edgeward certs init`.";
/// Every client must be given the next one, which takes months.
const AUTHORITY: Notice = Notice {
    kind: Kind::Authority,
    days: 180,
    name: "the authority's certificate",
    ending_cure: REPLACE,
    ended_cure: REPLACE,
};
const RENEW_PUBLIC: &str = "Renew the file that --public-certificate names.";
/// ACME clients renew with 30 days left.
const PUBLIC: Notice = Notice {
    kind: Kind::Public,
    days: 14,
    name: "the public certificate",
    ending_cure: RENEW_PUBLIC,
    ended_cure: RENEW_PUBLIC,
};

impl Term {
    pub(crate) fn of(certificate: &[u8], path: &Path) -> Result<Self, SecretsError> {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate).map_err(blame(path))?;
        let dates = parsed.validity();
        Ok(Self { begins: dates.not_before.to_datetime(), ends: dates.not_after.to_datetime() })
    }

    fn report(self, notice: &Notice, now: OffsetDateTime) -> Certificate {
        // One that is meant to be brief is not in trouble all its life.
        let margin =
            ((self.ends - self.begins) / 4_i32).clamp(Duration::DAY, Duration::days(notice.days));
        let warning = match self.ends - now {
            left if left.is_negative() => {
                format!("{} has expired. {}", notice.name, notice.ended_cure)
            }
            left if left < margin => {
                format!("{} expires soon. {}", notice.name, notice.ending_cure)
            }
            _ => String::new(),
        };
        let expires_at_ms = u64::try_from(self.ends.unix_timestamp()).unwrap_or(0) * 1000;
        Certificate { kind: notice.kind.into(), expires_at_ms, warning, cannot_renew: false }
    }
}

impl Terms {
    pub(crate) fn report(&self, topology: &Topology, now: OffsetDateTime) -> Vec<Certificate> {
        let cannot_renew = self.openers.iter().all(|it| topology.is_removed(*it));
        let own = Certificate { cannot_renew, ..self.own.report(&OWN, now) };
        let public = self.public.map(|it| it.report(&PUBLIC, now));
        [own, self.authority.report(&AUTHORITY, now)].into_iter().chain(public).collect()
    }

    /// When clients that trust `ca.pem` begin to refuse the node.
    pub(crate) fn trusted_until(&self) -> OffsetDateTime {
        self.own.ends.min(self.authority.ends)
    }

    pub(crate) fn first_end(&self) -> OffsetDateTime {
        self.public.map_or(self.trusted_until(), |it| it.ends.min(self.trusted_until()))
    }
}

#[cfg(test)]
mod tests {
    use edgeward_topology::{NodeState, TopologyFile};

    use super::*;

    #[test]
    fn a_certificate_cannot_renew_once_its_last_opener_is_removed() {
        let file = TopologyFile::grid([1, 4, 1], |_, _| 0, |_| Default::default());
        let draining = Topology::new(file).unwrap().with_state(&[NodeId(3)], NodeState::Draining);
        let topology = draining.unwrap().with_state(&[NodeId(3)], NodeState::Removed).unwrap();
        let now = OffsetDateTime::now_utc();
        let own = Term { begins: now, ends: now + Duration::days(365) };
        for (openers, expected) in [(vec![NodeId(2), NodeId(3)], false), (vec![NodeId(3)], true)] {
            let terms = Terms { own, authority: own, public: None, openers };
            assert_eq!(terms.report(&topology, now)[0].cannot_renew, expected);
        }
    }

    #[test]
    fn a_warning_comes_in_good_time_but_spares_a_brief_certificate_that_is_fresh() {
        let now = OffsetDateTime::now_utc();
        for (notice, life, left, expected) in [
            (OWN, 365, 31, ""),
            (OWN, 365, 29, "expires soon"),
            (OWN, 365, -1, "has expired"),
            (AUTHORITY, 3650, 181, ""),
            (AUTHORITY, 3650, 179, "expires soon"),
            (PUBLIC, 90, 29, ""),
            (PUBLIC, 90, 13, "expires soon"),
            (PUBLIC, 6, 2, ""),
            (PUBLIC, 6, 1, "expires soon"),
        ] {
            let ends = now + Duration::days(left);
            let said =
                Term { begins: ends - Duration::days(life), ends }.report(&notice, now).warning;
            assert!(
                said.contains(expected) && said.is_empty() == expected.is_empty(),
                "{left}: {said}"
            );
        }
    }
}
