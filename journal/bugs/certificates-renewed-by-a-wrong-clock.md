# Clocks that were ahead for seconds locked every client out for months

**Found by** a tester.

**How it showed.** All wall clocks were 300 days ahead for 15 s. The nodes refused the jump, but renewed their certificates, which then began seven months later. A restarted node exited.

**Cause.** The node and its opener went by their hosts' clocks, and the new certificate replaced the only copy of the old.

**Fix.** Both go by the cluster's time. To wait for an agreed time would let certificates run out after an outage that nobody accepts, so a renewal without one keeps the former certificate in the file. A node whose certificate has yet to begin goes back to that, or else to the successor that is due. Backdating certificates by years would not have helped those that are already sealed.

**Test.** `certificates_are_due_by_the_agreed_time_and_not_by_the_hosts_clock`, and `a_renewal_by_clocks_that_were_ahead_at_a_start_is_undone_when_they_are_mended`.

**Cost.** The file doubles in size after such a renewal. While clocks that were months ahead at a start stay so, clients with right clocks refuse the nodes.
