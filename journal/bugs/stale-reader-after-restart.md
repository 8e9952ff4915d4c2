# A restart of the mount forgot who had read

- **Case:** history/12. **Found by** the independent check of recorded histories.
- **Symptom:** a long-running process replaced a PUT with no conflict copy.
- **Cause:** the history was only in memory, and an absent record meant "never read".
- **Fix:** the mount keeps an empty file under `/run` for each running reader. The next mount on that directory treats those processes as having read every name before every object write.
  Treating all older processes so would give the shell that started the first mount a copy at each overwrite. A restart that also loses `/run`, as in a new container, still forgets.
- **Cost:** one file creation and removal for each reading process. After a restart, such a process makes a copy of each object that it overwrites unread. Not measured.
- **Tests:** `TestStaleReaderKeepsThePutAfterRestartOfMount`.
