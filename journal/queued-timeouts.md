# The timeouts of calls in one directory added up

- **Case:** outages/12. **Found by** the independent test of outages.
- **Symptom:** without gateways, the last of 12 creates in one directory failed after 126 s, with `--timeout=5s`.
- **Cause:** the kernel holds the directory's lock for each create, and each request got a whole timeout.
- **Fix:** a request within 1 s of a timeout in its directory fails unless the host has a lease within 0.1 s.
- **Failed attempt:** shortening only lookups and changes. The kernel also asks for the attributes of the directory under its lock.
- **Not done:** timeouts still add up while the lease is valid, as when only the bucket or one shard is unavailable.
  A probe of the shard or the bucket would need a short timeout of its own. Each failure renews the 1 s, so after one timeout a busy directory would fail every call
  for as long as a loaded cluster answers slower than that. The lease is the only sign of an outage that load does not imitate.
- **Cost:** a program that repeats a call at once gets its later errors sooner.
- **Test:** `TestTimeoutsOfCallsInOneDirectoryDoNotAddUp`.
