package objectgraph

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"unique"
	"unsafe"

	"github.com/tinylib/msgp/msgp"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

// ErrBusy means that a field with the rule idle is set, or that a mutex is locked. A later attempt can succeed.
var ErrBusy = errors.New("work is in progress")

// map16Prefix starts a MessagePack map whose length is the next two bytes.
const map16Prefix = 0xde

var emptyStruct = []byte{map16Prefix, 0, 0}

// optionalKeyBase exceeds the length of any struct. The key of an optional field is the complement of it plus the
// name's index, which a build without that rule takes for a later field of a tuple, and skips.
const optionalKeyBase = 1 << 12

type objectKey struct {
	address     unsafe.Pointer
	pointerType reflect.Type
}

type encoder struct {
	Graph
	schema *Schema
	// data becomes the objectsPart.
	data []byte
	// objects has each pointer that was met, at its index in indexByObject.
	objects       []reflect.Value
	indexByObject map[objectKey]int
	names         []string
	indexByName   map[string]int
	mutexes       []*sync.Mutex
	err           error
}

// Encode returns the graph of the pointer root. The mutexes that it has met stay locked until unlock, which the caller
// must call even after an error, so the graph remains current until then.
func (s *Schema) Encode(root any) (graph Graph, unlock func(), err error) {
	e := &encoder{schema: s, indexByObject: map[objectKey]int{}, indexByName: map[string]int{}}
	e.Parts = make([][]byte, firstBytesPart)
	e.addObject(reflect.ValueOf(root))
	for index := 0; index < len(e.objects) && e.err == nil; index++ {
		if cap(e.data)-len(e.data) < bufferBytes { // append would grow it by only a quarter.
			e.data = slices.Grow(e.data, len(e.data)+bufferBytes)
		}
		e.appendValue(e.objects[index].Elem())
	}
	header := msgp.AppendArrayHeader(nil, uint32(len(e.names)))
	for _, name := range e.names {
		header = msgp.AppendString(header, name)
	}
	e.Parts[namesPart], e.Parts[objectsPart] = header, e.data
	return e.Graph, func() {
		for _, mutex := range e.mutexes {
			mutex.Unlock()
		}
	}, e.err
}

func (e *encoder) addObject(pointer reflect.Value) int {
	key := objectKey{pointer.UnsafePointer(), pointer.Type()}
	index, isKnown := e.indexByObject[key]
	if !isKnown {
		index = len(e.objects)
		e.indexByObject[key] = index
		e.objects = append(e.objects, reflect.ValueOf(pointer.Interface())) // pointer can be a reused variable.
	}
	return index
}

// appendValue requires that value is addressable if it is or contains a struct.
func (e *encoder) appendValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case kind == reflect.Bool:
		e.data = msgp.AppendBool(e.data, value.Bool())
	case value.CanInt():
		e.data = msgp.AppendInt64(e.data, value.Int())
	case value.CanUint():
		e.data = msgp.AppendUint64(e.data, value.Uint())
	case value.CanFloat():
		e.data = msgp.AppendFloat64(e.data, value.Float())
	case kind == reflect.String:
		e.data = msgp.AppendString(e.data, value.String())
	case kind == reflect.Struct:
		e.appendStruct(value)
	case kind != reflect.Array && value.IsNil():
		e.data = msgp.AppendNil(e.data)
	case kind == reflect.Pointer:
		e.data = msgp.AppendInt(e.data, e.addObject(value))
	case kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		e.appendBytes(value.Bytes())
	case kind == reflect.Slice, kind == reflect.Array:
		e.data = msgp.AppendArrayHeader(e.data, uint32(value.Len()))
		for index := range value.Len() {
			e.appendValue(value.Index(index))
		}
	case kind == reflect.Map:
		e.appendMap(value)
	case value.Type() == errorType:
		e.appendError(value.Interface().(error))
	default:
		e.err = fmt.Errorf("a value of type %s cannot be copied", value.Type())
	}
}

// appendBytes appends content, or the index of its part.
func (e *encoder) appendBytes(content []byte) {
	if len(content) < minPartBytes {
		e.data = msgp.AppendBytes(e.data, content)
	} else {
		e.data, e.Parts = msgp.AppendInt(e.data, len(e.Parts)), append(e.Parts, content)
	}
}

func (e *encoder) appendMap(value reflect.Value) {
	e.data = msgp.AppendMapHeader(e.data, uint32(value.Len()))
	key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
	for iterator := value.MapRange(); iterator.Next(); {
		key.SetIterKey(iterator)
		element.SetIterValue(iterator)
		e.appendValue(key)
		e.appendValue(element)
	}
}

// appendError keeps the message, the status code and the sentinel of err.
func (e *encoder) appendError(err error) {
	sentinelName := ""
	for name, sentinel := range e.schema.Sentinels {
		if errors.Is(err, sentinel) {
			sentinelName = name
		}
	}
	e.data = msgp.AppendString(msgp.AppendArrayHeader(e.data, 3), err.Error())
	e.data = msgp.AppendString(msgp.AppendUint64(e.data, uint64(status.GetCode(err))), sentinelName)
}

func (e *encoder) appendStruct(value reflect.Value) {
	switch {
	case isAtomic(value.Type()):
		e.appendValue(loadAtomic(value))
	case value.Type() != uniqueStringType:
		e.appendFields(value, e.schema.getLayout(value.Type()))
	case value.IsZero():
		e.data = msgp.AppendNil(e.data)
	default:
		e.data = msgp.AppendString(e.data, value.Interface().(unique.Handle[string]).Value())
	}
}

func (e *encoder) appendFields(value reflect.Value, declaration *layout) {
	for index := range declaration.fields {
		if declaration.fields[index].rule == ruleLock {
			e.lockMutex((*sync.Mutex)(declaration.fields[index].getAddress(value)), declaration)
		}
	}
	headerOffset, count := len(e.data), uint16(0)
	e.data = append(e.data, emptyStruct...)
	for index := 0; index < len(declaration.fields) && e.err == nil; index++ {
		next := &declaration.fields[index]
		switch {
		case next.rule == ruleDrop, next.rule == ruleLock, next.rule != ruleDescriptor && next.isZero(value):
		case next.isCopied():
			keyOffset := len(e.data)
			e.appendKey(declaration, index)
			valueOffset := len(e.data)
			e.appendValue(next.locate(value))
			if next.hasSynchronization && bytes.Equal(e.data[valueOffset:], emptyStruct) {
				e.data = e.data[:keyOffset]
			} else {
				count++
			}
		case next.rule == ruleDescriptor:
			e.appendKey(declaration, index)
			e.appendDescriptor(int(next.locate(value).Int()))
			count++
		case next.rule != ruleIdle:
			e.err = fmt.Errorf("%s.%s has no declaration", declaration.name, next.Name)
		case !isEmpty(next.locate(value)):
			e.err = fmt.Errorf("%w: %s.%s is set", ErrBusy, declaration.name, next.Name)
		}
	}
	binary.BigEndian.PutUint16(e.data[headerOffset+1:], count)
}

// lockMutex does not wait, because the holder of mutex can be waiting for one that the encoder or its caller has.
func (e *encoder) lockMutex(mutex *sync.Mutex, owner *layout) {
	if mutex.TryLock() {
		e.mutexes = append(e.mutexes, mutex)
	} else {
		e.err = fmt.Errorf("%w: a mutex of %s is locked", ErrBusy, owner.name)
	}
}

// appendKey appends the name's index for a declared field, and the complement of its own index for that of a tuple.
func (e *encoder) appendKey(declaration *layout, index int) {
	if declaration.isTuple {
		e.data = msgp.AppendInt(e.data, ^index)
		return
	}
	name := declaration.fields[index].Name
	nameIndex, isKnown := e.indexByName[name]
	if !isKnown {
		nameIndex = len(e.names)
		e.indexByName[name], e.names = nameIndex, append(e.names, name)
	}
	if declaration.fields[index].rule == ruleOptional {
		nameIndex = ^(optionalKeyBase + nameIndex)
	}
	e.data = msgp.AppendInt(e.data, nameIndex)
}

func (e *encoder) appendDescriptor(descriptor int) {
	if descriptor < 0 {
		e.data = msgp.AppendInt(e.data, -1)
		return
	}
	e.data, e.Descriptors = msgp.AppendInt(e.data, len(e.Descriptors)), append(e.Descriptors, descriptor)
}

var zeroBytes [1024]byte

// isZero compares memory, which is ten times as fast as reflection. It is false for a field that exceeds zeroBytes,
// and for a struct that another goroutine can change until its mutex is locked.
func (f *field) isZero(parent reflect.Value) bool {
	switch {
	case f.hasSynchronization:
		return false
	case f.isAtomic && f.Type.Size() == 4:
		return atomic.LoadUint32((*uint32)(f.getAddress(parent))) == 0
	case f.isAtomic && f.Type.Size() == 8:
		return atomic.LoadUint64((*uint64)(f.getAddress(parent))) == 0
	}
	return bytes.HasPrefix(zeroBytes[:], unsafe.Slice((*byte)(f.getAddress(parent)), f.Type.Size()))
}

func isEmpty(value reflect.Value) bool {
	if value.Kind() == reflect.Map || value.Kind() == reflect.Slice {
		return value.Len() == 0
	}
	return value.IsZero()
}
