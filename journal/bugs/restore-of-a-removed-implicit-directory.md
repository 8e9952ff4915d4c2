# `restore` gave a removed implicit directory its parent's later permissions

- **Found by** an independent tester (a model).
- **Symptom:** `claim/scans` had inherited `1000 0755` before `claim` became `1001 0750`. After `rm -r` and `restore` it was `1001 0750`, and the command exited with 0.
- **Cause:** a directory that never had a marker got one only if its former permissions were an estimate. If they were known, it inherited afresh.
- **Fix:** it gets a marker whenever it would now inherit other permissions than at its creation, which is dated by its oldest key since it was last empty.
- **Measured:** of the tester's 60 random trees, 8 differed without a report before and 3 after, in one run each. No other tree became different.
- **Cost:** a listing for each implicit directory, and a second one if it has vanished. New uploads below such a marker inherit from it. A dry run can omit one that is nested in another.
- **Open:** in two of the three trees the directory was moved after its parent's change, and its keys have the time of the move. The third, with a deleted marker above it, was not examined. By reading, a directory that is itself the requested path, or above it, still inherits afresh. No fix was tried for these.
- **Tests:** `restore/vanished_test.go`.

## A regression of that fix

- **Found by** an independent tester (a model). After `mv current former; mv next current`, a restored `current/scans` got the owner of the former `current`, without a report.
- **Cause:** the copies of the second move arrive before the deletes of the first, so the prefix has no gap, and the directory was dated by the keys of another one.
- **Fix:** the bucket cannot tell that from a directory whose oldest key was replaced. If the two dates give different permissions, `restore` applies the narrowest candidate and reports the directory.
- **Cost:** that report also appears where the earlier date was right.
- **Wrong guess:** the order of the two candidates does not matter. With mode 0755 the first one's owner stays, so the later one must come first.
- **Test:** `TestRestoreReportsAnImplicitDirectoryWhoseParentHasReplacedAnother`, which failed without the fix.
