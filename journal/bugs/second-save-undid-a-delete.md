# A second save before the first export undid a client's delete

- **Found by** an independent tester (a model). The simulation then showed it after a directory's rename, without any fault.
- **Symptom:** a file was created during an outage of the bucket, and saved twice. A client wrote and deleted its key before the export. The key returned in 11 of 11 cases, and no conflict copy was made.
- **Causes:** a [check with a time](unordered-delete-restored-a-key.md) covered only the first saved revision. That limit is meant for a store whose HEAD names no delete marker.
  And an export that overtook the walk of a directory's move left its file without any check.
- **Fix:** a failed check, and that of a moved directory, cover every save before the first export. The result of an export first applies the pending move.
- **Cost:** if a later writer's own check misses the delete too, its save becomes a conflict copy, as for any other new file.
- **Open:** on a store that names no delete markers, a successful check still covers only the first save.
- **Tests:** `TestFileThatIsCreatedDuringAnOutageAndSavedTwiceLosesToALaterPutAndDelete`, and two programs of `TestSequentialCallsGiveTheResultOfTheirOrderUnderLateEvents`.
