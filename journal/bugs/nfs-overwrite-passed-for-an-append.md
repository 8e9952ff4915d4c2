# The end of an NFS overwrite was appended to another host's rewrite

- **Found by** an independent tester (a model).
- **Symptom:** a program wrote a table again from offset 0, with one more row. Another host had rewritten the file, which then had that host's document and the row.
- **Cause:** the unchanged start of a WRITE is removed, because Linux sends whole pages with an append. The rest then followed a rewrite like any append.
- **Fix:** such a draft becomes a conflict copy after a rewrite or a truncation if it began below the last 4 KiB page. Within that page it does so if the file is not empty and the view has not appended before.
- **Regression of the first fix,** found by a tester (a model): after `cat log`, a new logger sent the cached start of the last page, and failed after a rotation. A write-only open then avoided the handles that its host had read, which caused [another bug](nfs-rotation-lost-an-unflushed-line.md). It now makes the host drop those pages.
- **Cost:** one query for such a draft. On a host with larger pages, a logger whose last page is cached fails after a rotation.
- **Test:** `TestOverwriteWithAnUnchangedStartIsNotAppendedToARewrite`.
