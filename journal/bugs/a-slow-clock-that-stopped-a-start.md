# Nodes with slow clocks could not start on a fresh certificate

**Found by** a tester.

**How it showed.** One zone's clocks were two days slow, and its nodes exited at their restart.

**Cause.** A certificate is backdated by a day, and its dates were judged by the host's clock.

**Fix.** Among nodes a beginning keeps nobody out, since successors are sealed until they are due. A certificate has ended once both the cluster's time and the host's clock say so. The cluster's time alone would not do: a node whose disk is far ahead could never reach a peer to learn better.

**Test.** `one_wrong_time_keeps_no_node_out_but_two_that_agree_end_a_certificate`.

**Cost.** A handshake between nodes parses the certificate once more.

**What is left.** A node whose clock is past its certificate's end, which takes an error of months, cannot start, and is not ready if it runs.
