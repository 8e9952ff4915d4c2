package engine_test

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A world with settings.hasPermissions has these further verbs:
//
//	hide   mkdir with mode 0700
//	close  chmod 0700
//	open   chmod 0777
//	give   chown to a new user
//	touch  sets the mtime
//	HIDE   a marker with mode 0700
//	MARK   a marker with a new owner and group, and mode 0770

// failureDuration is how long the bucket refuses the writes to settings.failingKey.
const failureDuration = 100 * time.Second

var publicDefaults = engine.Defaults{File: model.Attributes{Mode: 0o644}, Directory: model.Attributes{Mode: 0o755}}

// modelPermissions implements engine.PermissionStore, and checks what a new cluster would derive from the bucket.
type modelPermissions struct {
	world *world
	// records has the permission records. That of a directory has only a Key.
	records map[model.ObjectRef]model.Attributes
	// secretTokens have only ever been in directories that other users cannot enter.
	secretTokens map[string]bool
	// lastMarks has the permissions of the last MARK of each key.
	lastMarks map[string]model.Attributes
}

func newModelPermissions(w *world) *modelPermissions {
	return &modelPermissions{
		world: w, records: map[model.ObjectRef]model.Attributes{},
		secretTokens: map[string]bool{}, lastMarks: map[string]model.Attributes{},
	}
}

func (p *modelPermissions) PutPermissionRecord(
	_ context.Context, object *model.ObjectRef, _ model.Kind, permissions model.Attributes,
) error {
	return p.changeRecord(func() { p.records[*object] = permissions.GetPermissions() })
}

func (p *modelPermissions) PutDirectoryRecord(ctx context.Context, prefix string, permissions model.Attributes) error {
	return p.PutPermissionRecord(ctx, &model.ObjectRef{Key: prefix}, model.KindDirectory, permissions)
}

func (p *modelPermissions) RemoveDirectoryRecord(_ context.Context, prefix string) error {
	return p.changeRecord(func() { delete(p.records, model.ObjectRef{Key: prefix}) })
}

// changeRecord refuses a deposed leader, whose request the store would have to delay beyond an election.
func (p *modelPermissions) changeRecord(change func()) error {
	actor := p.world.running
	return p.world.bucket.serveRequest("RECORD", func() error {
		if actor.isDeposed != nil && actor.isDeposed() {
			return errDeposed
		}
		fault := p.world.chooser.chooseFault(3, false)
		if fault == 1 {
			return errThrottled
		}
		change()
		p.checkSecrets(false)
		if fault == 2 {
			return errTimeout
		}
		return nil
	})
}

func (p *modelPermissions) FindDirectoryRecord(_ context.Context, prefix string) (found *model.Attributes, _ error) {
	return found, p.world.bucket.serveRequest("HEAD", func() error {
		permissions, exists := p.records[model.ObjectRef{Key: prefix}]
		if exists {
			found = &permissions
		}
		return nil
	})
}

// lookupName is the engine.NameLookup.
func (w *world) lookupName(_ context.Context, location model.Location) (stat model.Stat, err error) {
	err = w.runWhenReady(func() error {
		query := &namespace.FileQuery{
			Origin: namespace.Origin{NamesChecked: true}, File: model.FileRef{Location: location}, IsStat: true,
		}
		result, err := namespace.Lookup.Call(background, w.simulator, location.Directory.Home(), query)
		if err == nil {
			stat = result.Reply.Snapshot.Stat
		} else if !status.Is(err, status.NotFound) {
			return err
		}
		return nil
	})
	return stat, err
}

// buildMetadata returns the user metadata of the version that upload creates.
func (p *modelPermissions) buildMetadata(upload *content.Upload) map[string]string {
	metadata := bucket.Metadata{User: map[string]string{}}
	if origin := upload.Origin; origin != nil {
		maps.Copy(metadata.User, p.world.bucket.findVersion(origin.Key, origin.Version).Metadata.User)
	}
	maps.Copy(metadata.User, upload.UserMetadata)
	if !upload.KeepAttributes {
		metadata.SetAttributes(upload.Snapshot.Stat.Kind, upload.Snapshot.Stat.Attributes)
	}
	return metadata.User
}

// putMarker runs MARK or HIDE.
func (p *modelPermissions) putMarker(verb, key string) {
	b := p.world.bucket
	permissions := model.Attributes{Mode: 0o770, UID: uint32(1000 + b.versionCount), GID: uint32(2000 + b.versionCount)}
	if verb == "HIDE" {
		permissions = model.Attributes{Mode: 0o700}
	}
	metadata := bucket.FormatPermissions(model.KindDirectory, permissions, protocol.SetPermissions)
	p.world.oracle.foreignVersions[b.insertVersion(key, 0, "", p.world.oracle.getETag(""), metadata)] = true
	p.lastMarks[key] = permissions
}

// derivePermissions returns what a new cluster would give key, and whether other users could enter its ancestors.
func (p *modelPermissions) derivePermissions(key string) (_ model.Attributes, isReachable bool) {
	if key == "" {
		return publicDefaults.Directory, true
	}
	prefix, _ := keymap.SplitKey(strings.TrimSuffix(key, "/"))
	parent, isReachable := p.derivePermissions(prefix)
	permissions, isStated := parent, false
	if !strings.HasSuffix(key, "/") {
		permissions = parent.GetInheritedPermissions(model.KindFile)
	}
	version := p.world.bucket.findVersion(key, "")
	if version != nil {
		_, permissions = version.GetAttributes(permissions)
		isStated = version.Metadata.HasAttributes()
		if record, exists := p.records[version.ObjectRef]; exists {
			permissions = record
		}
	}
	if record, exists := p.records[model.ObjectRef{Key: key}]; exists && isStated {
		permissions = record.Intersect(permissions)
	} else if exists {
		permissions = record
	}
	return permissions.GetPermissions(), isReachable && parent.Mode&model.AccessSearch != 0
}

// checkSecrets follows each write to the bucket. No gateway can order a late write, so that ends the checks.
func (p *modelPermissions) checkSecrets(isLate bool) {
	if isLate {
		clear(p.secretTokens)
	}
	if len(p.secretTokens) == 0 {
		return
	}
	for _, key := range slices.Sorted(maps.Keys(p.world.bucket.histories)) {
		version := p.world.bucket.findVersion(key, "")
		if version == nil || !p.secretTokens[version.token] || keymap.IsRetainedKey(key) {
			continue
		}
		permissions, isReachable := p.derivePermissions(key)
		if isReachable && permissions.Mode&model.AccessRead != 0 {
			p.world.reportViolation("a new cluster would let other users read key %q", key)
		}
	}
}

// protectPrefix makes the objects below prefix secret.
func (p *modelPermissions) protectPrefix(prefix string) {
	for key := range p.world.bucket.histories {
		if version := p.world.bucket.findVersion(key, ""); version != nil && strings.HasPrefix(key, prefix) {
			p.secretTokens[version.token] = version.token != ""
		}
	}
}

// checkDirectories follows the convergence. With expectsMarks each directory has the permissions of its last MARK.
func (p *modelPermissions) checkDirectories(expectsMarks bool) {
	w := p.world
	// A repeated export equals a later marker of an object client. See journal/bugs/repeated-export-at-failover.md.
	expectsMarks = expectsMarks && !w.oracle.repeatedTokens[""]
	for _, directory := range w.listDirectories() {
		entry := namespace.LoadEntry(w.simulator.NewView(directory.Location.Directory.Home()), directory.Location)
		marker, actual := w.bucket.findVersion(directory.Prefix, ""), entry.Stat.Attributes.GetPermissions()
		if entry.NeedsMetadata || marker == nil || !marker.Metadata.HasAttributes() {
			continue
		}
		_, stored := marker.GetAttributes(model.Attributes{})
		if stored.GetPermissions() != actual {
			w.reportViolation("directory %q has %+v, and its marker has %+v", directory.Prefix, actual, stored)
		}
		if expected, exists := p.lastMarks[directory.Prefix]; exists && expectsMarks && expected != actual {
			w.reportViolation("directory %q has %+v, expected %+v", directory.Prefix, actual, expected)
		}
	}
	for object := range p.records {
		if object.Version == "" {
			w.reportViolation("the directory record of %q remains", object.Key)
		}
	}
}

// runPermissionOperation runs the file verbs of this file. file is the entry at location, or nil.
func (m mount) runPermissionOperation(verb string, location model.Location, file *model.Snapshot) (err error) {
	request := protocol.SetAttributesRequest{ID: m.newID(), Mask: protocol.SetMode}
	var storeTime int64
	switch verb {
	case "give":
		m.advanceClock()
		request.Mask, request.Attributes.UID = protocol.SetUID, uint32(request.ID.Sequence)
		storeTime = m.bucket.GetTime().UnixNano()
	case "hide":
		create := protocol.CreateRequest{ID: request.ID, Location: location, Kind: model.KindDirectory}
		create.Attributes.Mode = 0o700
		_, err = runMutation(m, namespace.Create, namespace.CreateCommand{Request: create})
		return err
	case "close":
		request.Attributes.Mode = 0o700
	case "open":
		request.Attributes.Mode = 0o777
	case "touch":
		request.Mask, request.Attributes.ModifyTime = protocol.SetModifyTime, int64(request.ID.Sequence)
	}
	if file != nil {
		request.File, m.oracle.hasChmod = model.FileRef{Location: location, Inode: file.Stat.Inode}, true
		_, err = runMutation(m, namespace.SetAttributes,
			namespace.SetAttributesCommand{Request: request, StoreTime: storeTime})
	}
	return err
}

// privateTrees have their secrets below d. The file d/s/a inherits its mode, and d/b has 0644.
var privateTrees = []string{
	"list .; hide d; PUT d/s/a; save d/b; mkdir e; PUT e/s/a",
	"list .; hide d; mkdir d/t; PUT d/s/; PUT d/s/a; PUT d/a; PUT e/a",
	"HIDE d/; PUT d/s/a; PUT d/a; HIDE d/t/; PUT d/t/a; PUT e/; PUT e/a",
}

func newPrivateScenario(setup string, program []operation) scenario {
	return scenario{
		setup: parseProgram(setup), program: program, secretPrefix: "d/", settings: settings{hasPermissions: true},
	}
}

func TestRandomMovesExposeNoSecretToANewCluster(t *testing.T) {
	// No directory that others can enter has a secret, so no rename exposes one.
	operations := parseProgram("rename d e; rename e d; rename d f; rename f d; rename e f; rename f e; " +
		"rename d/s g; rename d/s e/t; rename e/s d/u; rename g d; rename f/s d; mkdir d; mkdir d/s; mkdir e; hide d; " +
		"remove d/s/a; remove d/a; remove d/b; remove d/s; remove d; save f/b; save f/s/a; save e/b; list d; list f/s")
	keys := strings.Fields("d/ e/ f/ g/ f/s/ d/s/a f/s/a f/b e/a")
	checkRandomSchedules(t, func(random *rand.Rand) scenario {
		s := newPrivateScenario(privateTrees[random.IntN(len(privateTrees))], nil)
		for range 1 + random.IntN(6) {
			s.program = append(s.program, operations[random.IntN(len(operations))])
		}
		if s.usersFirst = random.IntN(4) > 0; random.IntN(3) == 0 {
			s.failingKey = keys[random.IntN(len(keys))]
		}
		return s
	})
}

func TestAllSchedulesOfAMoveExposeNoSecretToANewCluster(t *testing.T) {
	for index, program := range []string{
		"rename d f; mkdir d", "rename d/s g", "rename d f; save f/b", "rename d f; rename e d; rename f e",
	} {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			t.Parallel()
			s := newPrivateScenario(privateTrees[0], parseProgram(program))
			s.usersFirst = true
			require.NoError(t, exploreSchedules(s, nil, new(atomic.Int64)))
		})
	}
}

func generateMarkerScenario(random *rand.Rand, operations string) scenario {
	s := scenario{setup: parseProgram("list .; mkdir d"), usersFirst: random.IntN(2) > 0}
	s.hasPermissions = true
	for options := parseProgram(operations); len(s.program) < 2+random.IntN(6); {
		s.program = append(s.program, options[random.IntN(len(options))])
	}
	return s
}

func TestRandomSchedulesKeepThePermissionsOfAnObjectClientsMarker(t *testing.T) {
	checkRandomSchedules(t, func(random *rand.Rand) scenario {
		s := generateMarkerScenario(random, "touch d; MARK d/")
		s.expectsMarks = true
		return s
	})
}

func TestRandomSchedulesGiveADirectoryAndItsMarkerEqualPermissions(t *testing.T) {
	checkRandomSchedules(t, func(random *rand.Rand) scenario {
		return generateMarkerScenario(random, "touch d; close d; open d; close e; MARK d/; MARK d/; MARK e/; PUT d/; "+
			"rename d e; rename e d")
	})
}

// checkOwners follows the convergence, and looks up each object. All have inherited the default owner.
func (p *modelPermissions) checkOwners() {
	w := p.world
	w.startActor("check owners", false, func() {
		m := mount{w, w.newEngine(caller{world: w})}
		for _, key := range slices.Sorted(maps.Keys(w.readBucket())) {
			if strings.HasSuffix(key, "/") {
				continue
			}
			_, file, err := m.lookupPath(key)
			if file == nil || file.Stat.Attributes.UID != 0 {
				w.reportViolation("key %q has the entry %+v and the error %v, expected owner 0", key, file, err)
			}
		}
	})
	w.runUntilIdle()
}

func TestRandomSchedulesOfAChownLeaveTheOwnerOfEachObject(t *testing.T) {
	operations := parseProgram("give d; give d; give e; give d/s; stat d/a; stat d/s/a; list d; list d/s; import d; " +
		"rename d e; rename e d")
	checkRandomSchedules(t, func(random *rand.Rand) scenario {
		s := scenario{setup: parseProgram("PUT d/a; PUT d/s/a; PUT d/s/b; PUT d/t/; PUT d/t/a"), expectsDefaultOwner: true}
		s.hasPermissions, s.usersFirst = true, random.IntN(2) > 0
		if random.IntN(2) == 0 {
			s.program = parseProgram("give d; PUT d/a; PUT d/s/b")
		}
		for range 2 + random.IntN(4) {
			s.program = append(s.program, operations[random.IntN(len(operations))])
		}
		return s
	})
}
