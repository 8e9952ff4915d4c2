# `fsck` passed a stuck file that kept changing

- **Found by** an independent tester (a model).
- **Symptom:** the bucket refused the exports of a log for over a minute. `fsck` exited with 0 after 5 s, with one change in flight.
- **Cause:** any change of a suspect counted as progress, also a further save.
- **Fix:** a suspect is dropped only once the sides agree, or the side that is behind has advanced.
- **Cost:** `fsck` takes the whole `--settle` for such a file.
- **Test:** `TestOnlyTheSideThatIsBehindMakesProgress`.
