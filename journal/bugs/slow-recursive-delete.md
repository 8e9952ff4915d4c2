# A slow recursive delete left the marker of its private directory

- **Found by** an independent tester (a model). A regression.
- **Symptom:** `aws s3 rm --recursive` took over 20 s, and the empty directory stayed for good.
- **Cause:** the gateways wrote the deleted marker again after a fixed 20 s, although its keys were still being deleted.
- **Fix:** they write it once the first key of the prefix has stayed the same for 10 s. Such a delete goes in the order of the keys.
- **Rejected:** the directory's time, which misses deletes in subdirectories. A mark on the repaired marker, which needs a new stored field.
- **Cost:** one listing every 10 s for each private directory that has lost its marker.
- **Limit:** a delete that pauses for 10 s, or goes in another order, still leaves the marker.
- **Test:** `TestDeletedMarkerReturnsOnlyOnceTheFirstKeyStays`.
