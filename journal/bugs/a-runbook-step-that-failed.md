# The step for a lost secrets folder failed

**Who found it.** A tester.

**How it showed.** `certs issue --id 7` said "No such file or directory".

**Cause.** Without `--topology` it only extends the certificate, which the step had just deleted.

**Fix.** The step gives the topology.

**Test.** `the_runbooks_step_for_lost_secrets_makes_a_new_key` runs the command as the page has it.
