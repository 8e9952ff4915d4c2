# Open directories grew the mount's memory without a bound

- **Case:** guards/11. **Found by** the independent test of the guards.
- **Symptom:** 1,000 open directories, each after one `readdir`, took 1,058 MiB.
- **Cause:** each kept a decoded page of up to 65,536 entries.
- **Fix:** all listings share 131,072 decoded entries. Above that, idle ones drop the entries that no reply has carried, and compress the others. Equal pages are stored once. The case now takes 97 MiB.
- **Limit:** names that a program has read stay in memory, compressed, until it rewinds or closes, because their offsets must stay valid.
- **Cost:** a trimmed listing continues in pages of 1,024 entries.
- **Test:** `TestOpenDirectoriesShareAMemoryLimit`.
