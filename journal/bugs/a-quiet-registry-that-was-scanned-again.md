# A quiet registry's next match was copied late

**Who found it.** A tester, in the change that let quiet registries rest.

**How it showed.** A registry of 12,000 matches was quiet for 30 s. The next match was 2.5 s old when its zone was lost. It was not named, and the feed never heard of its end.

**Cause.** A quiet registry kept no changes, so its followers scanned all of it again, with a round trip between zones for each 256 names.

**Fix.** Only a registry of one page rests, and its scan follows with no pause. We weighed a long lease for quiet ones, but that holds up the drop of their edition.

**Test.** `copied_names::the_next_name_of_a_large_and_quiet_registry_waits_for_no_scan`.

**Cost.** A larger registry with a feed is renewed every 2 s, so its nodes save and purge as late as under any load.
