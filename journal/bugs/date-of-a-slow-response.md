# The Date of a slow response skewed the signing clock

Signatures use the store's clock, which the gateway learns from `Date` headers. It paired each header with the time at which the *body* had been read.
Amazon S3 sends the header of a copy at once and the body when the copy ends, so a part copy of 6 s set the clock back by 6 s. The completion that followed
on that connection has a signature of 5 s, and was refused as expired. Each retry repeated the copies, so the rename of a 65 MiB file never reached the bucket.

The header is now paired with its own arrival. Ignoring the dates of slow responses would also work, but needs a threshold.
