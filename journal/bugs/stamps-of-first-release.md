# After an upgrade, a rename dropped a PUT of the first release

Case: procedures/15. Found by the independent test of the operator's procedures.

**Symptom.** Under cluster version 1, a program saved `scan.tmp` and a client then wrote `scan`. After the upgrade, `mv scan.tmp scan` left no conflict copy.

**Cause.** Two stamps of that version were not compared. The object always counted as older.

**Fix.** It does so only if the wall clocks put it first by over 15 minutes. Otherwise the log indexes of one shard decide, and across shards both bodies are kept.

**Cost.** A needless copy if such a file is renamed over a PUT on another shard that preceded it by less than 15 minutes.

**Test.** `TestStampsOfFirstReleaseAreCompared`. No test runs the case on real processes, because no archived data directory has such a pair.
