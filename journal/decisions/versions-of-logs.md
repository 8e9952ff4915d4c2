# Pacing the exports of logs

A small log that got a line every 100 ms made 2.5 versions a second, or 216,000 a day. Amazon S3 advises under 100,000 versions for one key.

The scheduler knows only sizes, so a log is a file that has grown in each of over 20 exports without a pause. Each further export then waits 1 s longer, up to the 30 s
that large files have. That gives under 3,000 versions a day, and gave 28 in the first 30 s. Pacing every busy file was rejected: a status file or a database that is rewritten in place
would reach object clients 30 s late, and would race with their PUTs for longer.

The pointers below `.duplexfs/displaced/` were suspected of limiting the request rate because they share a prefix. Their names are hashes, and S3 partitions by leading characters, not by slashes,
so another layout below `.duplexfs/` gains nothing. `SlowDown` on a pointer paces its export like any other.
