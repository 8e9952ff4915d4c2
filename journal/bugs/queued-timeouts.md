# The timeouts of calls in one directory added up

- **Case:** outages/12. **Found by** the independent test of outages.
- **Symptom:** without gateways, the last of 12 creates in one directory failed after 126 s, with `--timeout=5s`.
- **Cause:** the kernel holds the directory's lock for each create, and each request got a whole timeout.
- **Fix:** a request within 1 s of a timeout in its directory fails unless the host has a lease within 0.1 s.
- **Failed attempt:** shortening only lookups and changes. The kernel also asks for the attributes of the directory under its lock.
- **Second fix,** for a shard that is unavailable while the lease is valid: a timeout starts a probe of its shard, which lasts until any answer. While that has been outstanding for 1 s, such a request fails too.
  A probe with a short timeout of its own was rejected: each failure renews the 1 s, so a busy directory would fail every call for as long as a loaded cluster answers slower than that.
- **Third fix,** for an outage of the bucket alone: the probe then waits until its shard accepts changes again, and a queued change fails meanwhile.
  Removals had no such rule at all, and now follow the same one.
- **Failed attempt:** lookups failed in the same way once one had timed out. An independent tester (a model) showed that a lookup also times out behind a pending save, after which 62 of 176 reads failed while versioning was suspended.
  So the timeouts of lookups that need the bucket still add up (`TestKnownBugTimeoutsOfLookupsAddUpWithoutTheBucket`).
- **Cost:** a program that repeats a call at once gets its later errors sooner.
- **Tests:** `TestTimeoutsOfCallsInOneDirectoryDoNotAddUp`, `TestTimeoutsOfCallsInOneDirectoryDoNotAddUpUnderAValidLease`, `TestTimeoutsOfCallsInOneDirectoryDoNotAddUpWithoutTheBucket`.
