// Package objectgraph copies a graph of Go values, with its unexported fields, shared pointers and cycles, to another
// process, which can be another build. A Schema says what happens to each field, and is the definition of the format.
//
// The encoding is MessagePack: the field names, and then each object that a pointer refers to, the root first.
// A pointer is the index of its object, and a struct is a map that omits zero fields.
package objectgraph

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unique"
	"unsafe"
)

// rule says what happens to a field.
type rule string

const (
	// ruleKeep copies the field.
	ruleKeep rule = "keep"
	// ruleOptional is ruleKeep for a field that a build without it ignores.
	ruleOptional rule = "optional"
	// ruleDescriptor copies the file descriptor that an int field names, unless it is negative.
	ruleDescriptor rule = "descriptor"
	// ruleDrop leaves the field as the receiver has it.
	ruleDrop rule = "drop"
	// ruleIdle makes Encode fail with ErrBusy unless the field is zero or empty.
	ruleIdle rule = "idle"
	// ruleRetired ignores a field that only an earlier build has.
	ruleRetired rule = "retired"
	// ruleLock is that of a sync.Mutex without a declaration. Encode takes it before it reads the struct.
	ruleLock rule = "lock"
)

var (
	errorType        = reflect.TypeFor[error]()
	mutexType        = reflect.TypeFor[sync.Mutex]()
	uniqueStringType = reflect.TypeFor[unique.Handle[string]]()
	typeArguments    = regexp.MustCompile(`\[.*\]`)
)

// Schema is safe for concurrent use.
type Schema struct {
	// Declarations has lines of the form "PACKAGE.TYPE RULE FIELD...", and comments that start with #. The rules are
	// keep, optional, descriptor, drop, idle and retired. Each field of a reachable struct needs one, except for a
	// sync.Mutex.
	Declarations string
	// TuplePackages lists the import paths whose structs need no declaration, because they only gain fields at
	// their end. All those fields are kept, and identified by their index.
	TuplePackages []string
	// Sentinels names the errors for which errors.Is must still hold after a copy.
	Sentinels map[string]error

	parsing     sync.Once
	rulesByType map[string]map[string]rule
	layouts     sync.Map // reflect.Type: *layout
}

// layout is the declaration of one struct type.
type layout struct {
	name    string
	isTuple bool
	fields  []field
	// indexByName has the index in fields, or -1 for a retired one.
	indexByName map[string]int
}

type field struct {
	reflect.StructField
	// rule is "" if the declaration is missing.
	rule rule
	// isAtomic means that its type is. hasSynchronization means that it is a copied struct with a mutex or an atomic.
	isAtomic, hasSynchronization bool
}

func (f *field) isCopied() bool { return f.rule == ruleKeep || f.rule == ruleOptional }

// locate returns the field of the addressable struct parent as a value that can be read and set.
func (f *field) locate(parent reflect.Value) reflect.Value {
	return reflect.NewAt(f.Type, f.getAddress(parent)).Elem()
}

func (f *field) getAddress(parent reflect.Value) unsafe.Pointer {
	return unsafe.Add(unsafe.Pointer(parent.UnsafeAddr()), f.Offset)
}

func (s *Schema) parseDeclarations() {
	s.rulesByType = map[string]map[string]rule{}
	for line := range strings.Lines(s.Declarations) {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) < 3 {
			continue
		}
		if s.rulesByType[words[0]] == nil {
			s.rulesByType[words[0]] = map[string]rule{}
		}
		for _, name := range words[2:] {
			s.rulesByType[words[0]][name] = rule(words[1])
		}
	}
}

func (s *Schema) getLayout(structType reflect.Type) *layout {
	cached, isCached := s.layouts.Load(structType)
	if isCached {
		return cached.(*layout)
	}
	s.parsing.Do(s.parseDeclarations)
	added := &layout{
		name:        path.Base(structType.PkgPath()) + "." + typeArguments.ReplaceAllString(structType.Name(), ""),
		isTuple:     slices.Contains(s.TuplePackages, structType.PkgPath()),
		indexByName: map[string]int{},
	}
	for name, declared := range s.rulesByType[added.name] {
		if declared == ruleRetired {
			added.indexByName[name] = -1
		}
	}
	for index := range structType.NumField() {
		next := field{StructField: structType.Field(index)}
		next.rule = s.rulesByType[added.name][next.Name]
		if next.Type == mutexType {
			next.rule = cmp.Or(next.rule, ruleLock)
		} else if added.isTuple {
			next.rule = cmp.Or(next.rule, ruleKeep)
		}
		next.isAtomic = isAtomic(next.Type)
		next.hasSynchronization = next.isCopied() && !next.isAtomic && containsSynchronization(next.Type)
		added.fields, added.indexByName[next.Name] = append(added.fields, next), index
	}
	s.layouts.Store(structType, added)
	return added
}

// isAtomic reports whether values of t are copied by their methods Load and Store.
func isAtomic(t reflect.Type) bool { return t.PkgPath() == "sync/atomic" }

func containsSynchronization(t reflect.Type) bool {
	if t == mutexType || isAtomic(t) {
		return true
	}
	for index := 0; t.Kind() == reflect.Struct && index < t.NumField(); index++ {
		if containsSynchronization(t.Field(index).Type) {
			return true
		}
	}
	return false
}

func loadAtomic(value reflect.Value) reflect.Value {
	return value.Addr().MethodByName("Load").Call(nil)[0]
}

// Check returns an error for each field that root can reach and whose declaration is missing or cannot be followed, and
// for each declaration without a field.
func (s *Schema) Check(root reflect.Type) error {
	c := &checker{schema: s, isVisited: map[reflect.Type]bool{}, isUsed: map[string]bool{}}
	c.checkType(root, root.String())
	for _, typeName := range slices.Sorted(maps.Keys(s.rulesByType)) {
		for name, declared := range s.rulesByType[typeName] {
			if declared != ruleRetired && !c.isUsed[typeName+"."+name] {
				c.addProblem("%s.%s is declared as %s, but no such field is reachable: delete the declaration, or "+
					"change it to retired if a release has sent that field", typeName, name, declared)
			}
		}
	}
	return errors.Join(c.problems...)
}

type checker struct {
	schema    *Schema
	isVisited map[reflect.Type]bool
	isUsed    map[string]bool
	problems  []error
}

func (c *checker) addProblem(format string, arguments ...any) {
	c.problems = append(c.problems, fmt.Errorf(format, arguments...))
}

// checkType checks t, which is part of the field owner.
func (c *checker) checkType(t reflect.Type, owner string) {
	switch kind := t.Kind(); {
	case t == errorType, t == uniqueStringType:
	case kind <= reflect.Float64 && kind != reflect.Uintptr, kind == reflect.String:
	case isAtomic(t):
		c.checkType(loadAtomic(reflect.New(t).Elem()).Type(), owner)
	case kind == reflect.Map:
		c.checkType(t.Key(), owner)
		c.checkType(t.Elem(), owner)
	case kind == reflect.Pointer, kind == reflect.Slice, kind == reflect.Array:
		c.checkType(t.Elem(), owner)
	case kind == reflect.Struct:
		c.checkStruct(t)
	default:
		c.addProblem("%s contains a %s, which cannot be copied: declare it as drop and rebuild it, or as idle", owner, t)
	}
}

func (c *checker) checkStruct(t reflect.Type) {
	if c.isVisited[t] {
		return
	}
	c.isVisited[t] = true
	declaration := c.schema.getLayout(t)
	for _, next := range declaration.fields {
		name := declaration.name + "." + next.Name
		c.isUsed[name] = true
		switch next.rule {
		case ruleKeep, ruleOptional:
			c.checkType(next.Type, name)
		case ruleDescriptor, ruleDrop, ruleIdle, ruleLock:
		default:
			c.addProblem("%s (%s) has no declaration: add the line \"%s keep %s\", or drop or idle instead of keep",
				name, next.Type, declaration.name, next.Name)
		}
	}
}
