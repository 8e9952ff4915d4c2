# Cold reads

## Problem

The first read of a document in an unknown claim took 7 sequential requests, and the scan added more: a listing of the claim's name, a listing below it, a HEAD of that name,
a HEAD of its marker, a listing of the document's name, its HEAD and its GET.

## Decision

1. The lookup of an unknown name lists up to 128 versions that start with it, without a delimiter. That shows a file, a directory, its marker and, for a small directory, every key. The directory becomes listed.
2. If the lookup of the document belongs to an open, the GET starts beside the HEAD.

The listing precedes the directory, and so the coverage of its events. It is applied only if the same lookup has created the directory, with coverage. Any event in between would have created it first.
A test fails without that condition.

| Option | Verdict |
|---|---|
| One GET for the attributes and the bytes | 2 requests. But every check that guards a HEAD, such as those for proxies, withheld metadata and permission records, would need a second form. The number of steps is the same |
| Send the whole path with the first lookup | One step. The kernel resolves one name at a time, so the mount would have to read the caller's memory |
| The same listing on every store | MinIO omits the keys below an object, and SeaweedFS needs a request for each directory. They keep the former requests |

## Measurement

`bench cold-read --store-profile s3 --stores 1`, 200 claims of 2 billion objects, on 3 busy cores. The counts include the gateways' timers.

| | Before | After |
|---|---|---|
| Listings | 4.1 | 1.0 |
| HEADs | 3.3 | 1.1 |
| GETs | 1 | 1 |
| Median, ms | 142 | 53 |

These still add a request and a step: a directory with a marker, an object without permissions that has older versions, and a bucket with permission records, for objects that are older than the gateway's term.
An object above 1 MiB, and a mount that does not run as root, add only the step.
