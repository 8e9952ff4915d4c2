# gzip dropped the stores of a shared mapping

- **Case:** hosts/06. **Found by** the independent test of several hosts.
- **Symptom:** a program stored to a mapped log, `gzip` compressed and removed it, and `msync` returned 0. The stores were in no file.
- **Cause:** the rules for [hidden writes](hidden-writes.md) and for never-saved files covered only the stores that the kernel had written back.
- **Fix:** an open that can read a file first writes back the pages of its writable handles on the host.
- **Regression:** the kernel sends those pages one by one, so each open beside 32 MiB of stores took 1.9 to 2.3 s (mount-fixes/05, found by the independent test of the mount's fixes).
  One hidden store protects the others, so the open now waits only for that, and starts no write-back if the handle already has one: 1 to 10 ms, in five opens.
- **Limit:** a store after that open is still unknown until its write-back. The removal discards it, as a local file system does with a store after the read, unless earlier stores were hidden too.
- **Cost:** no notification writes pages back without dropping them, so the writer reads its pages again after such an open. The open of a never-saved file still waits for all its stores.
- **Tests:** `TestMappedStoresSurviveACopyAndRemoval`, `TestOpenStartsNoWriteBackOfAHandleWithAHiddenWrite`. Only a time limit could show that the open returns at the first store, so no test does.
