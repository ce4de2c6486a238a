# A node with a full disk went on relaying through a gateway that was down

**Who found it.** The simulator, in seed 978.

**How it showed.** In a cluster of forty nodes, a leader's answers never reached a former member in another zone.

**Cause.** Gateways were chosen again only after a sweep, and a node that is unwell makes none. Its zone still used it as an exit.

**Fix.** Such a node chooses again whenever a peer goes down.

**Test.** Only that seed showed it. It has no story yet.
