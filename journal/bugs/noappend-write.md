# A write with RWF_NOAPPEND went to the end of the file

- **Case:** clients/12. **Found by** the independent test of the clients.
- **Symptom:** a header update through an `O_APPEND` descriptor was appended.
- **Cause:** a WRITE request has the flags of the open, and not those of the call.
- **Fix:** if the offset is not the handle's size, the mount reads the call's flags from `/proc`. The offset alone proves nothing, since the kernel's size can be out of date.
  So the flag is still lost for io_uring, `io_submit`, and a caller that the mount may not trace.
- **Cost:** one read of `/proc` for an append that follows another handle's.
- **Test:** `TestWriteWithNoAppendFlagKeepsItsOffset`.
