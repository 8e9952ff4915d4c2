# Shrunk programs that have failed. operation.listArguments defines the arguments of each call.
lock leaves the conflict copy of a removed file:
  t1 open 2 a CREAT|RDWR; t1 write 2 e 0; t1 fsync 2; t1 write 2 mmm 0; t1 open 3 a TRUNC|WRONLY; t1 write 3 nnnnnnnn 0; t1 close 3;
  t1 fsync 2; t1 unlink a; t1 ofd-setlk 2 shared 1 0; t1 read 2
writable handle follows an append:
  t0 open 2 a CREAT|RDWR; t1 open 3 a TRUNC|WRONLY; t1 write 3 xxx 0; t1 close 3; t0 read 2
lseek follows a shorter revision:
  t0 open 2 a APPEND|CREAT|RDWR; t0 write 2 uuuuuuuu 0; t0 fsync 2;
  t0 open 3 a TRUNC|WRONLY; t0 write 3 ee 0; t0 close 3; t0 write 2 f 0; t0 lseek 2
reader keeps the appends from before an unlink:
  t0 open 2 a CREAT|RDONLY; t1 open 3 a WRONLY; t1 write 3 xx 0; t1 fsync 3; t1 write 3 y 2; t1 close 3; t1 unlink a; t0 read 2
reader sees the appends after an unlink:
  t1 open 2 a APPEND|CREAT|RDWR; t0 open 3 a RDWR; t0 unlink a; t1 write 2 nnn 0; t0 read 3
OFD unlock does not save the handle of another thread:
  t0 open 2 a CREAT|RDWR; t0 write 2 k 0; t0 fsync 2; t0 open 3 a RDWR; t0 thread 4;
  t4 ofd-setlk 2 shared 0 0; t0 write 3 c 0; t4 ofd-setlk 2 unlock 0 0; t1 open 5 a RDONLY; t1 read 5
close of a lock file saves the guarded file first:
  t0 open 2 a CREAT|RDWR; t0 write 2 k 0; t0 fsync 2; t0 open 3 b CREAT|RDONLY; t0 flock 3 exclusive;
  t0 write 2 rr 0; t0 close 3; t1 stat a
cached reader sees an append at once:
  t1 open 2 a APPEND|CREAT|WRONLY; t0 open 3 a RDONLY; t1 write 2 KK 0; t0 load 3
appender sees the appends of another process at once:
  t0 open 2 a APPEND|CREAT|RDWR; t1 open 3 a APPEND|RDWR; t0 write 2 a 0; t1 write 3 b 0; t1 read 3
append of an outdated lock holder is visible:
  t1 open 2 a APPEND|CREAT|RDWR; t1 flock 2 shared; t0 open 3 a WRONLY; t0 write 3 yy 0; t0 close 3;
  t1 write 2 z 0; t0 open 4 a RDONLY; t0 read 4
read-only creator keeps its snapshot:
  t0 open 2 a CREAT|RDONLY; t1 open 3 a WRONLY; t1 write 3 MMMM 0; t1 close 3; t0 read 2; t0 truncate a 2; t0 read 2
fstat of a duplicate does not describe a reopened file:
  t0 open 2 a CREAT|RDWR; t0 write 2 MMM 0; t0 fsync 2; t0 reopen 2 3; t0 ftruncate 2 1; t0 dup 2 4; t0 fstat 4; t0 fsync 2
fstat of a child advances an inherited handle:
  t0 open 2 a CREAT|RDWR; t0 write 2 MMM 0; t0 fsync 2; t1 truncate a 1; t0 fork 3;
  t3 open 4 b CREAT|RDWR; t3 flock 4 exclusive; t3 fstat 2
appender reads its bytes at their final offset on two hosts:
  t1 open 2 a APPEND|CREAT|RDWR; t0 open 3 a WRONLY; t0 write 3 xxxxxx 0; t0 close 3; t1 write 2 yy 0; t1 read 2
open by path under a lock does not publish another handle:
  t0 open 2 a CREAT|RDWR; t0 write 2 e 3; t0 open 3 b CREAT|RDWR; t0 setlk 3 exclusive 0 0;
  t0 open 4 a RDONLY; t0 close 3; t0 write 2 EEE 2; t0 read 4
parent follows the save that the unlock of a child makes:
  t0 open 2 a CREAT|RDWR; t0 write 2 ee 0; t0 fsync 2; t0 fork 3; t3 open 4 a RDWR; t3 open 5 b CREAT|RDWR;
  t3 flock 5 exclusive; t3 write 4 f 0; t3 flock 5 unlock; t0 read 2
lseek ignores the mapping of a reopened file:
  t0 open 2 a CREAT|RDWR; t0 write 2 xx 0; t0 fsync 2; t1 open 3 a WRONLY; t1 write 3 mmmmm 0; t1 close 3;
  t0 reopen 2 4; t0 load 4; t0 lseek 2
stat by path does not describe a reopened file:
  t0 open 2 a CREAT|RDWR|SYNC; t0 write 2 D 5; t0 reopen 2 3; t0 truncate a 0; t0 stat a
mapping keeps its size after that of a reopened file:
  t0 open 2 a CREAT|RDWR; t0 write 2 c 0; t0 fsync 2; t0 write 2 qqq 8; t0 reopen 2 3; t0 load 3; t0 store 2 O 9
append does not overtake that of a lock holder:
  t0 open 2 a APPEND|CREAT|RDWR|SYNC; t1 open 3 a APPEND|RDWR; t1 flock 3 shared; t1 write 3 Y 0; t0 write 2 v 0
reader sees the appends of a closed handle after an unlink:
  t1 open 2 a APPEND|CREAT|RDWR; t0 open 3 a RDWR; t0 unlink a; t1 write 2 nnn 0; t1 close 2; t0 read 3
old truncation does not remove the save of another process:
  t0 open 2 a CREAT|RDWR; t0 write 2 tttt 0; t0 fsync 2; t0 ftruncate 2 0;
  t1 open 3 a TRUNC|WRONLY; t1 write 3 TT 0; t1 close 3; t0 truncate a 5
later truncation decides the size:
  t0 open 2 a CREAT|RDWR; t0 write 2 mm 5; t0 close 2; t0 open 3 a TRUNC|WRONLY; t0 truncate a 2
overwritten truncation leaves no conflict copy:
  t0 open 2 a CREAT|RDWR|SYNC; t0 write 2 L 0; t0 open 3 a RDWR|TRUNC; t0 write 2 TT 0; t0 write 2 a 0
reader sees the append of a lock holder at its final offset on two hosts:
  t0 open 2 a CREAT|RDONLY; t0 setlk 2 shared 0 0; t0 open 3 a APPEND|WRONLY;
  t1 open 4 a RDWR; t1 write 4 yyy 0; t1 close 4; t0 write 3 QQQ 0; t0 read 2
handle follows the merged save of its process:
  t1 open 2 a APPEND|CREAT|RDWR|SYNC; t1 open 3 a WRONLY; t0 open 4 a RDWR; t0 write 4 hhh 0; t0 close 4; t1 write 2 D 0; t1 write 3 I 0
truncation follows the unsaved appends of its host:
  t0 open 2 a APPEND|CREAT|RDWR; t0 write 2 i 0; t0 fsync 2; t0 write 2 LLL 0; t1 truncate a 0
lock shows the unsaved appends of its host:
  t0 open 2 a APPEND|CREAT|RDWR; t1 open 3 a WRONLY; t0 write 2 B 0; t1 flock 3 exclusive; t0 close 2; t1 write 3 ee 1
write does not overtake an append:
  t1 open 2 a CREAT|RDWR; t1 open 3 a APPEND|WRONLY; t1 write 3 w 0; t1 write 2 z 4
stat counts the appends of an outdated handle on two hosts:
  t0 open 2 a APPEND|CREAT|RDWR; t1 open 3 a WRONLY; t1 write 3 OOO 0; t1 close 3; t0 write 2 TT 0; t0 stat a
overwritten partial truncation leaves no conflict copy:
  t1 open 2 a CREAT|WRONLY; t1 write 2 Y 5; t1 fsync 2; t1 open 3 a RDWR; t1 ftruncate 3 5; t1 write 2 DDD 4; t1 fsync 2; t1 write 2 G 1
close of a lock file does not publish a later write:
  t0 open 2 a CREAT|RDWR; t0 write 2 w 0; t0 fsync 2; t0 open 3 b CREAT|RDWR; t0 fsync 3; t0 flock 3 exclusive;
  t0 read 2; t0 close 3; t0 write 2 y 0; t1 open 4 a RDONLY; t1 read 4
cached handle follows the truncation of a last close:
  t0 open 2 a CREAT|RDWR; t0 write 2 NNN 0; t0 fsync 2; t0 ftruncate 2 0; t0 open 3 a RDWR|SYNC; t0 close 2; t0 read 3
POSIX lock shows unsaved appends to each handle of its process:
  t1 open 2 a CREAT|RDONLY; t1 open 3 a RDONLY; t1 open 4 a APPEND|WRONLY; t1 write 4 vw 0;
  t1 setlk 3 shared 0 0; t1 fsync 4; t0 truncate a 1; t1 read 2
child follows its own msync of an inherited handle:
  t1 open 2 a CREAT|RDWR; t1 write 2 C 2; t1 fsync 2; t1 fork 3; t3 open 4 a RDWR; t3 store 2 m 0; t3 read 4
close after a truncation does not publish the writes of a child:
  t0 open 2 a CREAT|RDWR; t0 ftruncate 2 0; t0 fork 3; t3 write 2 fff 0; t0 close 2; t3 write 2 w 0; t0 open 4 a RDONLY; t0 read 4
reader sees the appends of a handle that knows of its unlink:
  t1 open 2 a CREAT|RDWR; t1 open 3 a APPEND|RDWR; t0 unlink a; t1 write 3 OOO 0; t1 fstat 3; t1 close 3; t1 read 2
reopened file can be mapped after the first handle has grown:
  t0 open 2 a CREAT|WRONLY; t0 write 2 D 0; t0 fsync 2; t0 reopen 2 3; t0 ftruncate 2 0;
  t0 open 4 a TRUNC|WRONLY; t0 write 4 JJJJ 0; t0 close 4; t0 load 3
lseek of a reopened file follows the close of the original:
  t1 open 2 a CREAT|WRONLY; t0 open 3 a WRONLY; t0 write 3 hhhh 0; t0 close 3; t0 open 4 a TRUNC|WRONLY; t0 write 4 uu 0; t0 close 4;
  t1 reopen 2 5; t1 close 2; t1 lseek 5
fstat tells reopened descriptors apart:
  t1 open 2 a CREAT|WRONLY; t1 write 2 aaaa 0; t1 close 2; t0 open 3 a RDONLY; t1 truncate a 3; t0 reopen 3 4; t1 truncate a 2; t0 reopen 3 5;
  t0 dup 3 6; t0 close 3; t0 dup 5 7; t0 fstat 6; t0 fstat 4; t0 fstat 7
handle of a removed file follows the save of its process:
  t0 open 2 a CREAT|RDWR; t0 write 2 aa 0; t0 fsync 2; t0 open 3 a RDWR; t0 unlink a; t0 write 2 b 0; t0 close 2; t0 read 3
lock holders of a replaced file see each other:
  t0 open 2 a CREAT|RDWR; t0 write 2 aa 0; t0 fsync 2; t1 open 3 a RDWR; t0 open 4 b CREAT|WRONLY; t0 close 4; t0 rename b a;
  t0 flock 2 exclusive; t0 write 2 b 0; t0 flock 2 unlock; t1 flock 3 exclusive; t1 write 3 c 1; t1 flock 3 unlock; t0 flock 2 shared; t0 read 2
lock of a removed file shows the last save on two hosts:
  t0 open 2 a CREAT|RDWR; t0 write 2 aa 0; t0 fsync 2; t1 open 3 a WRONLY; t1 write 3 b 0; t1 close 3; t0 unlink a; t0 flock 2 shared; t0 read 2
unrestricted truncation before a lock does not remove a later save:
  t0 open 2 a CREAT|WRONLY; t0 write 2 l 0; t0 close 2; t1 open 3 a RDWR|TRUNC; t0 open 4 a TRUNC|WRONLY; t0 write 4 DDD 0; t0 close 4; t1 flock 3 shared
unrestricted extension after a lock does not zero a later save:
  t0 open 2 a CREAT|WRONLY; t0 write 2 l 0; t0 close 2; t1 open 3 a RDWR|TRUNC; t0 open 4 a TRUNC|WRONLY; t0 write 4 DDD 0; t0 close 4;
  t1 flock 3 shared; t1 ftruncate 3 5
unrestricted mapped store does not undo a truncation:
  t0 open 2 a CREAT|WRONLY; t0 open 3 a RDWR|SYNC; t0 write 3 zzz 5; t0 ftruncate 2 2; t0 store 3 ff 0
release of two locks does not publish the first write of a handle on two hosts:
  t1 open 2 a CREAT|WRONLY; t1 write 2 w 0; t1 close 2; t1 open 3 b CREAT|RDWR; t1 fsync 3; t1 open 4 a WRONLY;
  t1 ofd-setlk 3 shared 1 5; t1 flock 3 exclusive; t1 close 3; t1 write 4 y 0; t0 open 5 a RDONLY; t0 read 5
unrestricted truncation before a lock ends at the save of its process:
  t0 open 2 a CREAT|RDWR; t0 write 2 yy 0; t0 fsync 2; t0 open 3 a RDWR|TRUNC; t1 open 4 a TRUNC|WRONLY; t1 write 4 EE 0; t1 close 4;
  t0 setlk 3 exclusive 0 0; t0 write 2 P 1
temporary file at the former name of a rotated log leaves no copy:
  t0 open 2 b APPEND|CREAT|WRONLY; t0 write 2 C 0; t0 fsync 2; t1 rename b a; t1 open 3 a RDONLY; t1 rename a d/c;
  t1 open 4 a CREAT|WRONLY; t1 unlink a; t1 write 4 uuu 1
POSIX lock of an appender advances its process over those appends:
  t0 open 2 a CREAT|RDONLY; t0 open 3 a APPEND|WRONLY; t0 write 3 ll 0; t0 setlk 3 exclusive 0 0; t0 open 4 a TRUNC|WRONLY; t0 close 4; t0 read 2
unrestricted mapped store keeps the previewed bytes of a conflicting writer with large cells:
  t0 open 2 a CREAT|WRONLY; t1 open 3 a RDWR; t0 write 2 A 5; t0 open 4 a TRUNC|WRONLY; t0 write 4 RRRRRRR 0; t0 close 4;
  t1 store 3 aa 3; t1 load 3
lock does not mix the last handle of a removed file with an earlier save:
  t0 open 2 a CREAT|WRONLY; t0 write 2 J 0; t0 close 2; t0 open 3 a RDWR; t1 open 4 a RDWR; t0 write 3 QQQ 3; t1 write 4 e 0; t1 unlink a;
  t0 close 3; t1 fsync 4; t1 write 4 HH 3; t1 ofd-setlk 4 shared 5 2; t1 read 4
fstat follows the save at the close of a lock file:
  t0 open 2 a CREAT|WRONLY; t0 write 2 VVV 0; t0 fsync 2; t0 open 3 b CREAT|WRONLY; t0 fsync 3; t0 flock 3 shared; t0 open 4 a RDWR;
  t0 write 2 qq 2; t0 close 3; t0 fstat 4
fstat follows the save of another thread's rewrite at the close of a lock file:
  t0 open 2 a CREAT|WRONLY; t0 write 2 VVV 0; t0 fsync 2; t0 open 3 b CREAT|WRONLY; t0 fsync 3; t0 thread 4; t4 write 2 aaa 2;
  t0 flock 3 shared; t0 open 5 a RDWR; t0 write 2 qq 5; t0 close 3; t0 fstat 5
open follows the save of another thread's rewrite at the close of a lock file:
  t0 open 2 a CREAT|WRONLY; t0 write 2 VVV 0; t0 fsync 2; t0 open 3 b CREAT|WRONLY; t0 fsync 3; t0 thread 4; t4 write 2 aaa 2;
  t0 flock 3 shared; t0 write 2 qq 5; t0 close 3; t1 open 5 a RDONLY; t1 read 5
hidden write that is saved before the reader's unlink is kept:
  t0 open 2 a CREAT|WRONLY; t0 write 2 kkkk 0; t0 fsync 2; t0 write 2 l 0; t1 open 3 a RDONLY; t0 fsync 2; t1 unlink a
lock does not mix a truncating handle with a save that it has not read:
  t0 open 2 a CREAT|RDONLY; t1 open 3 a RDWR|TRUNC; t1 open 4 a RDWR|TRUNC; t1 ofd-setlk 3 exclusive 0 0; t1 open 5 a TRUNC|WRONLY;
  t1 write 5 rrrrrrr 0; t1 close 5; t1 write 4 x 4
second rename over a name does not keep the hidden writes of its first file:
  t0 open 2 b CREAT|WRONLY; t0 write 2 old 0; t0 fsync 2; t0 write 2 N 0; t1 open 3 b RDONLY; t0 open 4 a CREAT|WRONLY; t0 close 4; t0 rename a b;
  t0 open 5 a CREAT|WRONLY; t0 close 5; t1 rename a b
creator that has saved an empty file is not mixed with a later save:
  t0 open 2 a CREAT|RDWR|TRUNC; t0 fsync 2; t1 open 3 a TRUNC|WRONLY; t1 write 3 CCCCC 0; t1 close 3; t0 ofd-setlk 2 shared 0 0; t0 write 2 bbb 4
write after a reader's close leaves no copy at its rename:
  t1 open 2 a CREAT|WRONLY; t1 write 2 old 0; t1 fsync 2; t0 open 3 a RDONLY; t0 flock 3 shared; t0 close 3; t1 write 2 xx 0;
  t0 open 4 b CREAT|WRONLY; t0 rename b a
kill after a close does not undo the truncation of a removed file:
  t0 fork 2; t2 open 3 a CREAT|RDWR; t2 write 3 PP 0; t2 fsync 3; t2 fork 4; t2 close 3; t1 open 5 a RDWR; t4 ftruncate 3 0; t4 unlink a;
  t4 close 3; t4 kill; t1 setlk 5 exclusive 0 0; t1 read 5
hidden rewrite that is saved before the reader's unlink is kept:
  t0 open 2 a CREAT|WRONLY; t0 write 2 kkkk 0; t0 close 2; t0 open 3 a TRUNC|WRONLY; t0 write 3 l 0; t1 open 4 a RDONLY; t0 fsync 3; t1 unlink a
exclusive creator with O_TRUNC is not mixed with a save after a lock:
  t0 open 2 a CREAT|EXCL|RDWR|TRUNC; t0 open 3 a TRUNC|WRONLY; t0 write 3 cccccc 0; t0 close 3; t0 flock 2 shared; t0 write 2 mmm 4
lock advances a handle whose truncation a sibling has published on two hosts:
  t0 open 2 a CREAT|WRONLY; t0 write 2 h 0; t0 close 2; t0 open 3 a RDWR|TRUNC; t0 open 4 a RDWR; t0 ftruncate 4 0; t0 fsync 4;
  t1 open 5 a TRUNC|WRONLY; t1 write 5 YYYY 0; t1 close 5; t0 flock 3 exclusive; t0 write 3 f 2
parent follows the merged append of a child that has read an older revision:
  t0 fork 2; t0 open 3 a CREAT|WRONLY; t0 write 3 rrr 0; t0 close 3; t2 open 4 a APPEND|RDWR; t2 read 4; t0 open 5 a RDWR|SYNC; t0 write 5 q 2;
  t2 write 4 a 0; t2 fsync 4; t0 write 5 l 1
read with O_SYNC does not advance for another lock holder on two hosts:
  t0 open 2 a CREAT|RDWR|SYNC; t0 open 3 a RDWR; t0 fork 4; t0 ofd-setlk 3 shared 4 2; t4 flock 2 shared; t4 write 2 d 3;
  t1 open 5 a TRUNC|WRONLY; t1 write 5 XY 0; t1 close 5; t4 read 2
record save merges with another lock holder's truncation on two hosts:
  t0 open 2 a CREAT|RDWR; t0 write 2 abc 0; t0 fsync 2; t0 setlk 2 exclusive 0 1; t1 open 3 a RDWR; t1 setlk 3 exclusive 2 0; t1 ftruncate 3 2; t1 fsync 3;
  t0 write 2 x 0; t0 fsync 2; t0 read 2
bare create of a removed file loses no edit:
  t1 open 2 a CREAT|RDONLY; t0 open 3 a APPEND|SYNC|WRONLY; t0 rename a d/c; t1 open 4 a CREAT|RDONLY; t1 rename a d/c; t0 write 3 DD 1; t1 fsync 2
rewrite is not mixed with a save after its descendant's truncation:
  t1 open 2 a CREAT|EXCL|TRUNC|WRONLY; t1 fork 3; t0 open 4 a TRUNC|WRONLY; t0 write 4 llllllll 0; t0 close 4; t1 fork 5; t3 open 6 a RDWR;
  t5 truncate a 0; t3 write 6 qqq 4; t3 close 6; t1 ofd-setlk 2 exclusive 1 0; t1 write 2 mmm 0
truncation of a replaced file reaches the handle of an ancestor:
  t0 fork 3; t0 thread 9; t9 open 12 b APPEND|CREAT|RDWR|TRUNC; t3 thread 16; t0 truncate b 1; t0 open 25 b CREAT|RDWR;
  t0 open 46 a CREAT|TRUNC|WRONLY; t16 open 57 b CREAT|TRUNC|WRONLY; t3 rename a b; t16 fsync 57; t0 read 25
unlock saves after the kill of an idle fork on two hosts:
  t0 open 8 b CREAT|EXCL|RDWR; t1 rename b a; t0 ofd-setlk 8 exclusive 0 0; t0 fork 36; t1 truncate a 2; t0 read 8;
  t0 write 8 VVV 1; t36 kill; t0 ofd-setlk 8 unlock 2 5; t1 stat a
fsync reports an edit of a file that another host has saved first on two hosts:
  t0 open 2 a CREAT|EXCL|RDWR; t0 write 2 f 3; t1 open 6 a CREAT|TRUNC|WRONLY; t1 write 6 ggggg 0; t1 close 6;
  t0 open 7 a CREAT|WRONLY; t0 fsync 7
lock advances a replaced file to the revision of a closed handle:
  t0 open 8 d/c CREAT|TRUNC|WRONLY; t1 thread 23; t1 open 29 a CREAT|TRUNC|WRONLY; t1 write 29 DDDD 0; t1 close 29;
  t23 open 43 a APPEND|SYNC|WRONLY; t23 reopen 43 49; t1 open 64 a CREAT|TRUNC|WRONLY; t1 close 64; t0 rename d/c a;
  t1 close 43; t1 flock 49 shared; t1 read 49
lock holder empties a file that it has not read on two hosts:
  t1 open 30 a CREAT|WRONLY; t1 open 36 a CREAT|RDWR|SYNC; t1 open 37 a CREAT|RDWR|TRUNC; t0 open 41 a RDWR;
  t0 thread 42; t0 write 41 X 2; t1 fork 51; t42 close 41; t1 setlk 36 exclusive 3 2; t1 setlk 30 unlock 0 0;
  t1 write 36 H 5; t51 ftruncate 37 0; t51 close 30; t51 close 36; t51 close 37; t1 close 30; t1 close 36; t1 close 37
kill of a reader of cached pages does not affect later writes:
  t0 open 35 d/c CREAT|RDWR|SYNC; t0 ftruncate 35 5; t0 fork 52; t52 read 35; t0 write 35 p 5; t52 kill;
  t0 write 35 BBB 0; t0 close 35
reader of a replaced file follows its last append:
  t0 thread 4; t1 open 6 b CREAT|RDONLY; t1 open 13 b CREAT|RDWR|TRUNC; t4 open 16 b CREAT|TRUNC|WRONLY;
  t4 write 16 qq 0; t4 close 16; t0 open 33 d/c APPEND|CREAT|RDWR; t0 rename d/c b; t1 close 6; t1 read 13
kill of a reader of cached pages does not affect later stores:
  t0 open 3 a CREAT|EXCL|RDWR|SYNC; t0 write 3 e 4; t0 fork 29; t29 read 3; t0 fork 39; t29 kill; t39 store 3 m 2;
  t39 close 3; t0 close 3
truncation removes the save of a descendant:
  t1 open 11 a CREAT|RDWR; t1 open 14 a TRUNC|WRONLY; t1 open 18 a TRUNC|WRONLY; t1 close 11; t1 flock 18 exclusive;
  t1 fork 38; t1 reopen 14 46; t38 fork 57; t57 write 18 kkk 0; t57 exit; t1 ftruncate 14 0; t38 close 14; t38 close 18;
  t1 close 14; t1 close 18; t1 close 46
kill of a fork does not affect writes that follow saved stores:
  t0 open 4 b APPEND|CREAT|RDWR; t0 write 4 gg 4; t0 open 9 b CREAT|RDWR; t0 store 9 n 0; t0 write 9 oo 0; t0 fork 32;
  t32 kill; t0 close 4; t0 close 9
edit of a replaced file loses to a closed handle:
  t0 open 3 b CREAT|RDONLY; t0 open 4 b RDWR; t0 open 9 b CREAT|TRUNC|WRONLY; t0 write 9 jjjj 0; t0 close 9;
  t0 open 10 a CREAT|RDONLY; t0 flock 3 exclusive; t1 fork 17; t1 open 31 b RDWR; t0 write 4 NN 3; t1 write 31 P 3;
  t0 close 3; t17 rename a b; t0 close 4; t1 close 31
kill of a mapper whose stores are saved does not affect the writes of another process:
  t1 open 8 a CREAT|EXCL|RDWR; t1 fork 27; t1 thread 32; t27 ftruncate 8 5; t27 store 8 d 0; t32 write 8 rr 0; t27 kill;
  t32 close 8
truncation of a replaced file is local to its host on two hosts:
  t0 open 9 b CREAT|TRUNC|WRONLY; t0 write 9 jjjjjjj 0; t0 close 9; t0 open 11 b CREAT|RDWR|TRUNC;
  t0 setlk 11 shared 0 0; t0 open 16 a CREAT|EXCL|SYNC|WRONLY; t0 setlk 11 unlock 0 0;
  t1 open 33 b APPEND|CREAT|TRUNC|WRONLY; t0 open 38 b CREAT|SYNC|TRUNC|WRONLY; t0 write 38 N 2;
  t1 open 60 b CREAT|RDWR|TRUNC; t1 rename a b; t1 fsync 60; t1 fstat 33
read after a partial overwrite does not prevent the copy:
  t0 open 16 a CREAT|RDWR|TRUNC; t0 open 17 a CREAT|TRUNC|WRONLY; t0 write 17 rrrr 0; t0 close 17;
  t0 setlk 16 shared 0 0; t0 write 16 GG 1; t0 read 16; t0 close 16
POSIX unlock saves after the kill of an idle fork:
  t0 open 2 d/c CREAT|WRONLY; t0 fork 40; t40 thread 55; t40 thread 59; t59 fork 64; t59 truncate d/c 5;
  t59 setlk 2 exclusive 2 5; t55 write 2 III 4; t64 kill; t55 setlk 2 unlock 2 0; t40 kill; t0 close 2
unlock through a clean handle ends its rewrite:
  t0 open 7 a CREAT|RDWR; t0 close 7; t0 open 12 a RDWR; t0 setlk 12 exclusive 0 0; t0 open 18 a RDWR|TRUNC;
  t0 open 19 a RDWR|TRUNC; t0 write 12 uu 4; t0 setlk 18 unlock 0 0; t0 read 19; t0 fork 32; t32 write 19 KKK 3;
  t32 load 18; t0 write 18 UUU 0; t32 close 12; t32 close 18; t32 close 19; t0 close 12; t0 close 18
refused synchronous write leaves no bytes in the page cache:
  t0 open 7 a CREAT|TRUNC|WRONLY; t0 write 7 hhh 0; t0 close 7; t0 open 52 a CREAT|RDWR|SYNC;
  t1 open 56 a CREAT|TRUNC|WRONLY; t1 write 56 eeeeeeee 0; t1 close 56; t0 write 52 y 4; t0 read 52; t0 write 52 KKK 4;
  t0 read 52
save of a process keeps what a lock has decided for its emptied handle:
  t1 thread 12; t1 thread 28; t12 thread 43; t1 open 70 a CREAT|EXCL|SYNC|TRUNC|WRONLY; t1 open 76 a CREAT|TRUNC|WRONLY;
  t1 write 76 y 0; t1 close 76; t43 open 77 a CREAT|RDWR; t43 write 77 A 1; t43 setlk 77 shared 0 0; t43 close 77;
  t43 dup 70 96; t28 write 96 VVV 0; t43 close 70; t43 close 96
refused synchronous write leaves no bytes in a mapping:
  t0 fork 5; t0 open 6 a CREAT|WRONLY; t5 open 26 a CREAT|RDWR; t5 truncate a 2; t1 open 66 a CREAT|RDWR|SYNC;
  t5 store 26 A 0; t1 write 66 NNN 1; t1 load 66; t1 write 66 V 1; t1 load 66
unlock reports a lost edit after its handle has followed another save:
  t0 thread 6; t6 open 7 a CREAT|WRONLY; t6 open 11 a RDWR|TRUNC; t6 open 12 a CREAT|TRUNC|WRONLY;
  t6 write 12 mmmmmmm 0; t6 close 12; t6 flock 7 shared; t6 dup 7 21; t0 fork 28; t0 write 7 F 2; t0 read 11;
  t28 write 11 III 0; t28 close 11; t6 flock 21 unlock; t0 ftruncate 11 2; t0 flock 7 exclusive; t0 read 11;
  t28 flock 7 unlock
unlock saves a rewrite of its file that the holder has opened:
  t0 thread 15; t0 thread 19; t15 open 32 a CREAT|RDONLY; t15 flock 32 exclusive; t0 fsync 32; t15 open 52 a RDWR|TRUNC;
  t19 ftruncate 52 5; t0 thread 72; t72 close 32; t15 open 106 a RDONLY; t15 read 106
lock holder shortens a file that it has not read on two hosts:
  t0 fork 14; t0 open 18 a CREAT|RDWR|TRUNC; t14 open 26 a CREAT|TRUNC|WRONLY; t14 write 26 AAAAAAAA 0; t14 close 26;
  t0 setlk 18 exclusive 3 0; t0 ftruncate 18 5; t0 close 18
truncation of a removed file at the exit of a descendant reaches its ancestor:
  t0 open 2 a CREAT|WRONLY; t0 write 2 llll 0; t0 close 2; t0 open 3 a RDWR; t0 fork 4; t4 fork 5;
  t5 open 6 a TRUNC|WRONLY; t0 unlink a; t5 exit; t0 read 3
end of a lock saves a truncation before the writes that it has removed:
  t0 open 2 a CREAT|WRONLY; t0 write 2 VFFuvv 0; t0 close 2; t0 open 3 a RDWR; t0 open 4 a WRONLY;
  t0 ofd-setlk 3 shared 3 2; t0 write 4 j 4; t0 ftruncate 3 1; t0 close 3; t0 close 4
unrestricted store after truncated writes mixes no pages with large cells:
  t0 open 2 a CREAT|RDWR; t0 write 2 CC 0; t0 open 3 a TRUNC|WRONLY; t0 write 3 JJJJJJJJ 0; t0 close 3;
  t0 store 2 O 1; t0 read 2
unrestricted close of a later descriptor reports the save of its unlock:
  t0 open 2 a CREAT|RDWR; t0 setlk 2 exclusive 0 0; t0 open 3 b CREAT|WRONLY; t0 write 3 VV 4;
  t1 open 4 b TRUNC|WRONLY; t1 write 4 tttttttt 0; t1 close 4; t0 reopen 2 5; t0 close 5
later truncation of a descendant decides the size:
  t0 open 2 a CREAT|RDWR; t0 write 2 HHH 4; t0 fsync 2; t0 store 2 YYY 1; t0 close 2; t0 open 3 a TRUNC|WRONLY;
  t0 fork 4; t4 truncate a 1
fsync does not advance its handle with an append that it cannot read:
  t0 open 2 a CREAT|RDWR; t0 write 2 SSSSSSSS 0; t0 fsync 2; t0 read 2; t1 open 3 a APPEND|RDWR; t1 truncate a 5; t1 write 3 b 0;
  t0 fsync 2; t0 read 2
reopen under a lock makes the unlock save earlier writes:
  t0 open 2 a CREAT|RDWR; t0 write 2 xxxx 0; t0 close 2; t0 open 3 a RDWR; t0 write 3 y 0; t0 open 4 a RDONLY;
  t0 flock 4 exclusive; t0 reopen 3 5; t0 flock 4 unlock; t1 open 6 a RDONLY; t1 read 6
reopen under a lock on another file advances the handle:
  t0 open 2 a CREAT|RDWR; t0 write 2 xxxx 0; t0 close 2; t0 open 3 a RDWR; t0 open 7 b CREAT|RDWR; t0 flock 7 exclusive;
  t1 open 4 a RDWR; t1 write 4 y 0; t1 close 4; t0 reopen 3 5; t0 flock 7 unlock; t0 read 3
fsync fails for an edit that only the flock of another thread has preceded:
  t0 open 2 a CREAT|RDWR; t0 write 2 xxxx 0; t0 close 2; t0 thread 2; t0 open 3 a RDWR; t0 open 4 a RDWR;
  t0 open 5 a RDONLY; t2 flock 4 exclusive; t0 write 3 y 0; t0 flock 4 exclusive; t0 read 3; t0 fsync 5
fsync after a synchronous append has no changes of its own:
  t0 open 7 a CREAT|TRUNC|WRONLY; t0 write 7 hhh 0; t0 close 7; t0 open 8 a CREAT|RDWR; t0 write 8 D 0;
  t1 open 54 a APPEND|CREAT|SYNC|TRUNC|WRONLY; t1 write 54 m 5; t1 fsync 54
fsync after a synchronous append through a read-write handle has no changes of its own:
  t0 open 7 a CREAT|TRUNC|WRONLY; t0 write 7 hhh 0; t0 close 7; t0 open 8 a CREAT|RDWR; t0 write 8 D 0;
  t1 open 54 a APPEND|CREAT|SYNC|TRUNC|RDWR; t1 write 54 m 5; t1 fsync 54
an heir keeps reading the changes after their save: >
  t0 open 2 a CREAT|RDWR; t0 write 2 xxx 0; t0 fsync 2; t0 write 2 y 1; t0 fork 3; t3 open 4 a RDONLY; t3 read 4;
  t0 fsync 2; t3 read 4
an heir under an earlier lock reads the changes: >
  t0 open 2 a CREAT|RDWR; t0 write 2 xxx 0; t0 fsync 2; t0 open 5 b CREAT|RDWR; t0 flock 5 exclusive; t0 write 2 y 1;
  t0 fork 3; t3 open 4 a RDONLY; t3 read 4
an unlock saves two rewrites that began under its lock: >
  t0 open 2 a CREAT|RDWR; t0 write 2 xxx 0; t0 close 2; t0 open 3 b CREAT|RDWR; t0 write 3 xxx 0; t0 close 3;
  t0 open 4 d/c CREAT|RDWR; t0 flock 4 exclusive; t0 open 5 a TRUNC|WRONLY; t0 open 6 b TRUNC|WRONLY; t0 write 5 y 0;
  t0 write 6 z 0; t0 write 4 w 0; t0 flock 4 unlock; t1 open 7 a RDONLY; t1 read 7; t1 open 8 b RDONLY; t1 read 8
a truncation by path cuts the unsaved writes of its process: >
  t0 open 2 a CREAT|RDWR; t0 write 2 xxxxx 0; t0 fsync 2; t0 write 2 yyy 0; t0 truncate a 2; t0 fsync 2; t0 read 2
