// Package history owns the record of a checker run: operations, faults and the final state.
package history

import (
	"cmp"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

// Side is the interface through which an operation was made.
type Side string

// The two sides of a bucket.
const (
	File   Side = "file"
	Object Side = "object"
)

// Kind is the effect of an operation.
type Kind string

// The kinds of operation.
const (
	Read   Kind = "read"
	Write  Kind = "write"
	Delete Kind = "delete"
	Rename Kind = "rename"
	Mkdir  Kind = "mkdir"
	Rmdir  Kind = "rmdir"
	Chmod  Kind = "chmod"
	// Inspect is a question about names or attributes that has only one correct answer.
	Inspect Kind = "inspect"
	// Lock spans one lock from its request to its release.
	Lock Kind = "lock"
)

// Workload names an access pattern. It is also the first component of each of its paths.
type Workload string

// The access patterns. Each permits different outcomes.
const (
	// Register files are replaced by rename, from the file side only.
	Register Workload = "register"
	// Locked files are read and then written under an exclusive lock on the file or on a sidecar.
	Locked Workload = "locked"
	// Ranges files consist of fixed-size records, each written under its own byte-range lock
	// on that file or on an index file.
	Ranges Workload = "ranges"
	// Append files are logs that all hosts write with O_APPEND.
	Append Workload = "append"
	// Shared files are written continuously from both sides.
	Shared Workload = "shared"
	// Race files get a few concurrent mutations and then none, so the final state shows the outcome.
	Race Workload = "race"
	// Tree files are in directories that are renamed.
	Tree Workload = "tree"
	// Database files are SQLite databases and their journals. Each write is a transaction that adds a row.
	Database Workload = "sqlite"
)

// GetWorkload returns the workload that owns path.
func GetWorkload(path string) Workload {
	name, _, _ := strings.Cut(path, "/")
	return Workload(name)
}

// HasRecords reports whether a file of the workload is a concatenation of several writes.
func (w Workload) HasRecords() bool { return w == Append || w == Ranges || w == Database }

// HasObjectWriters reports whether the object side mutates files of the workload.
func (w Workload) HasObjectWriters() bool { return w == Shared || w == Race || w == Tree }

// Method is the sequence of calls that made an operation.
type Method string

// The methods of writes, reads and locks.
const (
	Create   Method = "create"   // open with O_CREAT and O_EXCL
	Truncate Method = "truncate" // open with O_TRUNC
	Edit     Method = "edit"     // read, then overwrite through the same handle
	Replace  Method = "replace"  // rename a new temporary file over the path
	Map      Method = "mmap"     // as Edit, with ftruncate and a shared mapping
	// BackupReplace writes a temporary file, renames the path to a backup, renames the temporary
	// file to the path, and unlinks the backup.
	BackupReplace Method = "backup-replace"
	// BackupCreate renames the path to a backup, writes a new file there, and unlinks the backup.
	BackupCreate  Method = "backup-create"
	Insert        Method = "insert"    // a SQLite transaction
	SlowPut       Method = "slow-put"  // PutObject with a delay in the middle of its body
	AppendRecord  Method = "append"    // open with O_APPEND
	Put           Method = "put"       // PutObject
	Multipart     Method = "multipart" // multipart upload
	List          Method = "list"      // a read that only looks for the name in a directory listing
	Stat          Method = "stat"
	SharedLock    Method = "shared"
	ExclusiveLock Method = "exclusive"
)

// Values of a read that are not the id of a write.
const (
	Absent payload.WriteID = -1
	Empty  payload.WriteID = -2
)

// DefaultRaceWindow is the documented default of History.RaceWindow.
const DefaultRaceWindow = 15 * time.Minute

// Never is the completion time of a failed mutation, which may take effect after it has returned.
const Never = time.Duration(math.MaxInt64)

// Operation is one action of a client. Times are monotonic and count from the start of the run.
type Operation struct {
	Client string `json:"client"`
	Side   Side   `json:"side"`
	Kind   Kind   `json:"kind"`
	Method Method `json:"method,omitempty"`
	// Document identifies the file, or the record of a Ranges file, across renames.
	Document           string `json:"document"`
	Path               string `json:"path"`
	NewPath            string `json:"new_path,omitempty"`
	TemporaryDirectory string `json:"temporary_directory,omitempty"`
	RecordIndex        int    `json:"record_index,omitempty"`

	Call time.Duration `json:"call"`
	// Acquired is when open returned for a write, or when a lock was granted.
	Acquired time.Duration `json:"acquired,omitempty"`
	// SaveCall is when the call that publishes a file write began. For a lock it is when the last
	// successful save under it began, which proves that the lease had not expired by then.
	SaveCall time.Duration `json:"save_call,omitempty"`
	// SaveReturn is when the save of a temporary file had returned, and RenameCall when its rename began.
	SaveReturn time.Duration `json:"save_return,omitempty"`
	RenameCall time.Duration `json:"rename_call,omitempty"`
	// ReleaseCall is when the first call began that releases or downgrades a lock.
	ReleaseCall time.Duration `json:"release_call,omitempty"`
	Return      time.Duration `json:"return"`
	// Timeout, if set, replaces History.MountTimeout.
	Timeout time.Duration `json:"timeout,omitempty"`
	// Deadline is when the lock of a failed write had passed on, or when a lost edit returned. The checks derive it.
	Deadline time.Duration `json:"deadline,omitempty"`

	// Value is the write that was made or read. It is 0 for a read of several records.
	Value payload.WriteID `json:"value,omitempty"`
	// Base is the value that a writer read through its handle or under its lock, or 0 if it read none.
	Base payload.WriteID `json:"base,omitempty"`
	Size int             `json:"size,omitempty"`
	// Lock is the exclusive lock under which a write was made, if any.
	Lock *Operation `json:"-"`
	// IsKilled is set if SIGKILL ended the writer before any call that saves.
	IsKilled bool `json:"is_killed,omitempty"`
	// HasOldHandles is set if the client keeps handles open and unused, so that any earlier fault can have failed them.
	HasOldHandles bool `json:"has_old_handles,omitempty"`
	// OpenCall is when the open of a critical section began, for each operation in it.
	OpenCall time.Duration `json:"open_call,omitempty"`
	// IsHostLockless is set if no process on the host held a lock during the operation.
	IsHostLockless bool `json:"is_host_lockless,omitempty"`
	// Content is what a read returned, or what the handle of a killed writer held.
	Content   payload.Content `json:"content,omitzero"`
	VersionID string          `json:"version_id,omitempty"`
	Error     string          `json:"error,omitempty"`
	// IsErrorDefinite is set if the errno states a fact about the namespace, as ENOENT does.
	IsErrorDefinite bool `json:"is_error_definite,omitempty"`
	// IsDisconnected is set if the errno says that the mount process behind a descriptor has ended.
	IsDisconnected bool `json:"is_disconnected,omitempty"`
	// IsSessionLost is set if an NFS host has lost its connection or its state on the gateway.
	IsSessionLost bool `json:"is_session_lost,omitempty"`
	// IsIOError is set if the errno is EIO.
	IsIOError bool `json:"is_io_error,omitempty"`
	// KeepsMetadata is set if a PUT has the metadata of a version that its client has read.
	KeepsMetadata bool `json:"keeps_metadata,omitempty"`
	// HasMappingFailed is set if a Map continued as an Edit.
	HasMappingFailed bool `json:"has_mapping_failed,omitempty"`
	// Expected and Actual describe the answer to an Inspect.
	Expected string `json:"expected,omitempty"`
	Actual   string `json:"actual,omitempty"`
}

// IsAcknowledged reports whether the operation succeeded.
func (o *Operation) IsAcknowledged() bool { return o.Error == "" }

// IsBlindSave reports whether the operation replaces a file's content without reading it.
func (o *Operation) IsBlindSave() bool {
	return o.Method == Truncate || o.Method == Replace || o.MakesBackup()
}

// IsEditInPlace reports whether the operation reads a file and overwrites it through the same handle.
func (o *Operation) IsEditInPlace() bool { return o.Method == Edit || o.Method == Map }

// MakesBackup reports whether the operation moves the previous file away from its name.
func (o *Operation) MakesBackup() bool { return o.Method == BackupReplace || o.Method == BackupCreate }

// GetBackupPath returns where an operation that MakesBackup moves the previous file.
func (o *Operation) GetBackupPath() string {
	extension := path.Ext(o.Path)
	return fmt.Sprintf("%s.bak%d%s", strings.TrimSuffix(o.Path, extension), o.Value, extension)
}

// CreatesInPlace reports whether the path of a write names its file before the first save.
func (o *Operation) CreatesInPlace() bool { return o.Method == Create || o.Method == BackupCreate }

// GetHost returns the first component of Client.
func (o *Operation) GetHost() string {
	host, _, _ := strings.Cut(o.Client, "/")
	return host
}

// GetCompletion returns the latest time at which the operation can have taken effect on its side.
func (o *Operation) GetCompletion() time.Duration {
	if o.IsAcknowledged() {
		return o.Return
	}
	return cmp.Or(o.Deadline, Never)
}

func (o *Operation) String() string {
	text := fmt.Sprintf("[%9.4f %9.4f] %s %s %s %s", o.Call.Seconds(), o.Return.Seconds(), o.Client, o.Side,
		o.Kind, o.Path)
	appendField := func(isPresent bool, format string, value any) {
		if isPresent {
			text += " " + fmt.Sprintf(format, value)
		}
	}
	appendField(o.NewPath != "", "to %s", o.NewPath)
	appendField(o.Method != "", "(%s)", o.Method)
	appendField(o.TemporaryDirectory != "", "from %s/", o.TemporaryDirectory)
	appendField(o.Value > 0, "value=%d", o.Value)
	appendField(o.Value == Absent, "value=%s", "absent")
	appendField(o.Value == Empty, "value=%s", "empty")
	appendField(len(o.Content.Writes) > 1, "records=%v", o.Content.Writes)
	appendField(o.Base != 0, "base=%d", o.Base)
	appendField(o.Size != 0, "size=%d", o.Size)
	appendField(o.Acquired != 0, "acquired=%.4f", o.Acquired.Seconds())
	appendField(o.SaveCall != 0, "save_call=%.4f", o.SaveCall.Seconds())
	appendField(o.RenameCall != 0, "rename_call=%.4f", o.RenameCall.Seconds())
	appendField(o.ReleaseCall != 0, "release_call=%.4f", o.ReleaseCall.Seconds())
	appendField(o.Deadline != 0, "deadline=%.4f", o.Deadline.Seconds())
	appendField(o.VersionID != "", "version=%s", o.VersionID)
	appendField(o.Kind == Inspect, "answer=%q", o.Actual)
	appendField(o.HasMappingFailed, "mapping_failed=%t", true)
	appendField(o.Error != "", "error=%q", o.Error)
	return text
}

// Fault is one injected fault. It was in force at most from Start to End.
type Fault struct {
	Name   string        `json:"name"`
	Target string        `json:"target,omitempty"`
	Start  time.Duration `json:"start"`
	End    time.Duration `json:"end"`
}

// BucketOutage is the name of the fault that disconnects every gateway from the bucket. Its Start
// and End are inner bounds: it was in force during the whole interval.
const BucketOutage = "bucket-outage"

// LocklessPause is the name of the fault that pauses a host with unsaved data and without a lock.
const LocklessPause = "host-pause-lockless-writer"

// The names of the faults that excuse nothing.
const (
	// Takeover replaces the process of a mount.
	Takeover = "host-takeover"
	// SurvivedTakeoverKill kills a process during a takeover, after which the other one serves the mount.
	SurvivedTakeoverKill = "host-takeover-kill-survived"
	// Finalization starts the next cluster version.
	Finalization = "finalization"
)

// External is the name of the unknown faults of a cluster that the checker did not start.
const External = "external"

// IsClockJump reports whether the fault only shifts a wall clock, on which no promise depends.
func (f Fault) IsClockJump() bool { return strings.HasSuffix(f.Name, "-clock-jump") }

// CanBlockCalls reports whether the fault can delay or fail a file operation.
func (f Fault) CanBlockCalls() bool { return !strings.HasPrefix(f.Name, "feed-") && !f.IsClockJump() }

// CanFailGateway reports whether the fault can stop, stall or disconnect a gateway.
func (f Fault) CanFailGateway() bool {
	return f.Name == External || (strings.HasPrefix(f.Name, "gateway-") && !f.IsClockJump())
}

// AnyHost is the host of an operation whose host is unknown.
const AnyHost = "*"

// SparesHost reports whether the fault affects only other hosts.
func (f Fault) SparesHost(host string) bool {
	targets, _, _ := strings.Cut(f.Target, " ")
	return strings.HasPrefix(f.Name, "host-") && host != AnyHost && !slices.Contains(strings.Split(targets, ","), host)
}

// IsolatesHost reports whether the fault keeps host from every gateway for its whole duration.
func (f Fault) IsolatesHost(host string) bool {
	isIsolation := strings.HasPrefix(f.Name, "host-pause") || f.Name == "host-partition" ||
		f.Name == "host-one-way-partition"
	return isIsolation && !f.SparesHost(host)
}

// KillsMount reports whether the fault ends the mount process of host.
func (f Fault) KillsMount(host string) bool {
	return f.Name == "gateway-power-loss-all" || (f.Name == "host-kill" || f.Name == "host-takeover-kill") &&
		!f.SparesHost(host)
}

// Overlaps reports whether the fault may have been in force between start and end.
func (f Fault) Overlaps(start, end time.Duration) bool { return f.Start < end && start < f.End }

func (f Fault) String() string {
	return fmt.Sprintf("[%9.4f %9.4f] fault %s %s", f.Start.Seconds(), f.End.Seconds(), f.Name, f.Target)
}

// Version is one version of a key.
type Version struct {
	ID             string          `json:"id"`
	IsDeleteMarker bool            `json:"is_delete_marker,omitempty"`
	Content        payload.Content `json:"content,omitzero"`
}

// State is the content of both sides after the load has stopped.
type State struct {
	// Mounts maps a host to its files by path. The path of a directory ends with a slash.
	Mounts map[string]map[string]payload.Content `json:"mounts"`
	// Versions maps a key to its versions, oldest first.
	Versions map[string][]Version `json:"versions"`
	// Retained maps the key of each retained copy, without the prefix of those, to its content.
	Retained map[string]payload.Content `json:"retained"`
	// ReadTime is when the reading of the state ended.
	ReadTime time.Duration `json:"read_time"`
}

// GetObjects returns the current content of each key that exists, and the directories that the keys imply.
func (s *State) GetObjects() map[string]payload.Content {
	objects := map[string]payload.Content{}
	for key, versions := range s.Versions {
		if current := versions[len(versions)-1]; !current.IsDeleteMarker {
			objects[key] = current.Content
			for parent := path.Dir(key); parent != "."; parent = path.Dir(parent) {
				objects[parent+"/"] = payload.Content{}
			}
		}
	}
	return objects
}

// History is the record of one run. Paths are relative to the run's root directory.
type History struct {
	Operations []*Operation `json:"operations"`
	Faults     []Fault      `json:"faults"`
	// SystemCalls has those that failed with EIO or were slow, also outside an operation, ordered by Call. Each has only
	// its client, its times and IsIOError.
	SystemCalls []*Operation `json:"system_calls"`
	// Starvation is ordered by End.
	Starvation []Starvation `json:"starvation"`
	// IsStrict is set if the mounts use --consistency=strict.
	IsStrict bool `json:"is_strict"`
	// MountTimeout is the --timeout of the mounts, or 0 if it is unknown.
	MountTimeout time.Duration `json:"mount_timeout"`
	// RaceWindow is the --race-window of the gateways.
	RaceWindow time.Duration `json:"race_window"`
	Final      State         `json:"final"`
}
