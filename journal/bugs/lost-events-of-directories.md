# Lookups never corrected a name that was or became a directory

Case: sync/16. Found by the independent test of synchronization.

**Symptom.** After lost events, a directory without keys stayed, a prefix beside a file was unreachable, and a new marker had no effect.

**Cause.** The check of a directory asked the bucket nothing, and that of a file ignored its prefix. A leased directory was never reported as used.
A first listing that overtook the event of a marker recorded the marker without applying its attributes.

**Fix.** A check covers the key, the prefix and the marker. The mount reports a leased directory every 10 s while it is in use. A listed marker
makes the next lookup read it.

**Cost.** One more listing per check of a file; one listing and up to two HEAD requests per check of a directory. Strict mounts, and all mounts while the feed is stale,
pay that in the lookup. The latency was not measured.

**Test.** `TestLookupsHealLostEventsOfDirectories`.
