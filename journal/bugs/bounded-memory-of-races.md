# The memory of races has three bounds

- **Found by** a review of the documented limits. **Open.** Content that loses beyond a bound stays only in the version history.

| Bound | Option | Why it was not built |
|---|---|---|
| A name remembers its last 4 PUTs that programs have moved or removed. | Retain a PUT when it leaves the list. | A drop box with a fixed name, whose files a program moves away, would get a permanent copy of each upload. The forgotten PUT is either still in the moved file, or was removed by a program that was entitled to. |
| A key remembers 16,384 deletes of the gateway while an upload is in progress. | Count each unknown marker of such a key as the gateway's. | No time. It needs a flag in the record. |
| A new cluster knows none of the former one's race windows. | Retain the export below a discovered PUT. | Keys are discovered months later, and nothing shows whether the former cluster has made that copy, or an operator has removed it. |

- **Test:** `TestKnownBugStaleWriterGetsCopiesOfOnlyFourRemovedPuts` shows the first.
