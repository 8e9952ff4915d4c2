# A record save became a conflict copy after 512 other ranges

- **Case:** locks/02. **Found by** the independent test of the locks.
- **Symptom:** a host held one record while another updated 600 others. Its update was missing from the file.
- **Cause:** the gateway remembers 512 written ranges, and refuses to merge from an older base.
- **Fix:** each file records its last revision that was not a lock holder's write. If that is not after the base, the mount advances by comparing bytes and saves again, up to 16 times.
- **Cost:** one field in each stat. A locked save that the gateway does not merge costs one more request, and a read of the overlapping bytes. The time was not measured.
- **Tests:** `TestRecordSaveMergesAfterManyWritesOfOtherLockHolders`.
