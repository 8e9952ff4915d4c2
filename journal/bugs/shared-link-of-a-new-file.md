# With shared opens, `ln` of another process's new file failed with `EBUSY`

- **Found by** an independent tester (a model), as a lead. The test confirmed it.
- **Cause:** the save before a rename or link had just been limited to the caller's own writes, and a file gets no second name before its first save.
- **Fix:** with shared opens a link makes that first save for any process, as it did before.
- **Cost:** none.
- **Test:** `TestSaves/link_saves_the_new_file_of_another_shared_open`.
