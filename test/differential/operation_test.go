package differential

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// operation is one call of testdata/agent.py. Offsets and lengths count cells.
type operation struct {
	Call       string
	Thread     int
	Descriptor int
	// NewID names the descriptor or the thread that the call creates.
	NewID          int
	Path, NewPath  string
	Flags          openFlags
	Offset, Length int
	Data           string
	Mode           lockMode
	Blocks         bool
}

// listArguments returns pointers to the fields that o.Call uses.
func (o *operation) listArguments() []any {
	switch o.Call {
	case "exit", "kill", "list", "list-copies":
		return nil
	case "fork", "thread":
		return []any{&o.NewID}
	case "open":
		return []any{&o.NewID, &o.Path, &o.Flags}
	case "dup", "reopen", "map":
		return []any{&o.Descriptor, &o.NewID}
	case "write", "store", "mapped-store":
		return []any{&o.Descriptor, &o.Data, &o.Offset}
	case "ftruncate":
		return []any{&o.Descriptor, &o.Length}
	case "flock":
		return []any{&o.Descriptor, &o.Mode}
	case "setlk", "ofd-setlk", "getlk":
		return []any{&o.Descriptor, &o.Mode, &o.Offset, &o.Length}
	case "truncate":
		return []any{&o.Path, &o.Length}
	case "rename":
		return []any{&o.Path, &o.NewPath}
	case "stat", "unlink":
		return []any{&o.Path}
	}
	return []any{&o.Descriptor}
}

// skipsEffectOnError reports whether o changes a name or downgrades a lock only after a save has succeeded.
func (o operation) skipsEffectOnError() bool { return o.Call == "rename" || o.Mode == shared }

// formatByteCount returns the result of a change that succeeds.
func (o operation) formatByteCount() string {
	if o.Call != "write" {
		return ""
	}
	return strconv.Itoa(len(o.Data))
}

func (o operation) String() string {
	text := fmt.Sprintf("t%d %s", o.Thread, o.Call)
	for _, argument := range o.listArguments() {
		text += fmt.Sprint(" ", reflect.ValueOf(argument).Elem())
	}
	return text
}

// parseOperation is the inverse of String.
func parseOperation(text string) (parsed operation, err error) {
	reader := strings.NewReader(strings.TrimSpace(text))
	if _, err = fmt.Fscanf(reader, "t%d %s", &parsed.Thread, &parsed.Call); err == nil {
		_, err = fmt.Fscan(reader, parsed.listArguments()...)
	}
	return parsed, err
}

type openFlags int

var flagByName = map[string]openFlags{
	"RDONLY": unix.O_RDONLY, "WRONLY": unix.O_WRONLY, "RDWR": unix.O_RDWR, "CREAT": unix.O_CREAT,
	"EXCL": unix.O_EXCL, "TRUNC": unix.O_TRUNC, "APPEND": unix.O_APPEND, "SYNC": unix.O_SYNC,
}

func (f openFlags) String() string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(flagByName)), func(name string) bool {
		return f&flagByName[name] == 0
	})
	if f&unix.O_ACCMODE == unix.O_RDONLY {
		names = append(names, "RDONLY")
	}
	return strings.Join(names, "|")
}

func (f *openFlags) Scan(state fmt.ScanState, _ rune) error {
	token, err := state.Token(true, nil)
	for name := range strings.SplitSeq(string(token), "|") {
		flag, exists := flagByName[name]
		if !exists {
			return fmt.Errorf("unknown open flag %q", name)
		}
		*f |= flag
	}
	return err
}

type lockMode int

const (
	unlocked lockMode = iota
	shared
	exclusive
)

var lockModeNames = []string{"unlock", "shared", "exclusive"}

func (l lockMode) String() string { return lockModeNames[l] }

func (l *lockMode) Scan(state fmt.ScanState, _ rune) error {
	token, err := state.Token(true, nil)
	if *l = lockMode(slices.Index(lockModeNames, string(token))); *l < 0 {
		return fmt.Errorf("unknown lock mode %q", token)
	}
	return err
}
