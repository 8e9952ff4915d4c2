# A script's child read yesterday's content of the file that the script had just written

- **Found by** an independent tester (a model).
- **Symptom:** `(exec > f; echo today; gzip f)` compressed the previous run's content, with status 0. A child's `>> f` appended to that content, and the script's output became a conflict copy.
- **Cause:** an open returned the newest saved revision, whoever the caller was.
- **Fix:** the open previews the unsaved changes of a descriptor that its program has inherited. A change through it first saves those. Nothing is published for a read.
- **Who has inherited:** a process that has the descriptor, or whose ancestor has it without `O_CLOEXEC`, since a pipeline replaces its own. The opener counts for its standard streams, because a shell runs its last command without a fork.
- **Failed attempt:** counting the opener for each descriptor without `O_CLOEXEC`. An `fsync` through its second open then published its unfinished rewrite.
- **Regression, fixed:** `stat` by name kept the saved size, so Python's `tarfile` cut the new content to the old length, as an independent tester (a model) showed. Such a lookup now gets a node of its own with the unsaved size.
- **Rejected:** saving the writer at such an open, which shows other hosts half of the output.
- **Cost:** reads of `/proc`, only if another handle on the host has unsaved changes of the file. `sort f > f` now empties the file, as on a local disk.
- **Tests:** `test/contract/inherited_descriptors_test.go`, and the differential model.
