# Four huge sparse files blocked every save above 64 MiB

- **Case:** core/11. **Found by** the independent test of the core.
- **Symptom:** after `truncate -s 64G` of four files, the `close` of a 65 MiB file failed with `EIO`.
- **Cause:** all files above 64 MiB shared one backlog, which four of them fill for as long as their uploads last.
- **Fix:** four classes replace that one, so that a save waits only for files of up to 16 times its size. The last class has no upper bound.
- **Cost:** each class accepts its own backlog. An object has no holes, so the zeros are still uploaded, and four such files still delay the saves of their own class.
- **Test:** `TestHugeSparseFilesDoNotBlockTheSaveOfALargeFile`.
