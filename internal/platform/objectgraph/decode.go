package objectgraph

import (
	"bytes"
	"fmt"
	"reflect"
	"unique"

	"github.com/tinylib/msgp/msgp"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Finisher is an object that rebuilds its dropped fields.
type Finisher interface {
	// FinishDecoding runs once all objects are decoded.
	FinishDecoding()
}

type object struct {
	data []byte
	// pointer is valid once a decoded field refers to the object.
	pointer reflect.Value
}

type decoder struct {
	Graph
	schema  *Schema
	names   []string
	objects []object
	// reached has the index of each object with a pointer.
	reached []int
	// rest is the unread input.
	rest []byte
}

// Decode copies graph to the pointer root. An object is decoded in place if the first pointer to it is already set, so
// that it keeps its dropped fields. It fails if graph has a value for a field that the Schema does not know.
func (s *Schema) Decode(graph Graph, root any) (err error) {
	defer func() { // Both reflect and readValue report an input that does not fit its type by a panic.
		cause := recover()
		if cause != nil {
			err = fmt.Errorf("decode: %v", cause)
		}
	}()
	d := &decoder{Graph: graph, schema: s, rest: graph.Parts[namesPart], reached: []int{0}}
	d.decodeValue(reflect.ValueOf(&d.names).Elem())
	for d.rest = graph.Parts[objectsPart]; len(d.rest) > 0; {
		d.objects = append(d.objects, object{data: d.rest})
		d.skipValue()
	}
	d.objects[0].pointer = reflect.ValueOf(root)
	for position := 0; position < len(d.reached); position++ {
		next := d.objects[d.reached[position]]
		d.rest = next.data
		d.decodeValue(next.pointer.Elem())
	}
	for _, index := range d.reached {
		finisher, isFinisher := d.objects[index].pointer.Interface().(Finisher)
		if isFinisher {
			finisher.FinishDecoding()
		}
	}
	return nil
}

func readValue[Value any](d *decoder, read func([]byte) (Value, []byte, error)) Value {
	value, rest, err := read(d.rest)
	if err != nil {
		panic(err)
	}
	d.rest = rest
	return value
}

func (d *decoder) skipValue() {
	rest, err := msgp.Skip(d.rest)
	if err != nil {
		panic(err)
	}
	d.rest = rest
}

func (d *decoder) decodeValue(target reflect.Value) {
	switch kind := target.Kind(); {
	case msgp.IsNil(d.rest):
		d.skipValue()
	case kind == reflect.Bool:
		target.SetBool(readValue(d, msgp.ReadBoolBytes))
	case target.CanInt():
		target.SetInt(readValue(d, msgp.ReadInt64Bytes))
	case target.CanUint():
		target.SetUint(readValue(d, msgp.ReadUint64Bytes))
	case target.CanFloat():
		target.SetFloat(readValue(d, msgp.ReadFloat64Bytes))
	case kind == reflect.String:
		target.SetString(readValue(d, msgp.ReadStringBytes))
	case kind == reflect.Struct:
		d.decodeStruct(target)
	case kind == reflect.Pointer:
		d.decodePointer(target)
	case kind == reflect.Slice && target.Type().Elem().Kind() == reflect.Uint8:
		target.SetBytes(d.decodeBytes())
	case kind == reflect.Slice, kind == reflect.Array:
		length := int(readValue(d, msgp.ReadArrayHeaderBytes))
		if kind == reflect.Slice {
			target.Set(reflect.MakeSlice(target.Type(), length, length))
		}
		for index := range length {
			d.decodeValue(target.Index(index))
		}
	case kind == reflect.Map:
		d.decodeMap(target)
	default:
		target.Set(reflect.ValueOf(d.decodeError()))
	}
}

func (d *decoder) decodeBytes() []byte {
	if msgp.NextType(d.rest) == msgp.BinType {
		return bytes.Clone(readValue(d, msgp.ReadBytesZC))
	}
	return d.Parts[readValue(d, msgp.ReadIntBytes)]
}

func (d *decoder) decodePointer(target reflect.Value) {
	index := readValue(d, msgp.ReadIntBytes)
	referent := &d.objects[index]
	if !referent.pointer.IsValid() {
		referent.pointer = reflect.ValueOf(target.Interface())
		if target.IsNil() {
			referent.pointer = reflect.New(target.Type().Elem())
		}
		d.reached = append(d.reached, index)
	}
	target.Set(referent.pointer)
}

func (d *decoder) decodeMap(target reflect.Value) {
	length := int(readValue(d, msgp.ReadMapHeaderBytes))
	target.Set(reflect.MakeMapWithSize(target.Type(), length))
	key, element := reflect.New(target.Type().Key()).Elem(), reflect.New(target.Type().Elem()).Elem()
	for range length {
		key.SetZero()
		element.SetZero()
		d.decodeValue(key)
		d.decodeValue(element)
		target.SetMapIndex(key, element)
	}
}

func (d *decoder) decodeError() error {
	readValue(d, msgp.ReadArrayHeaderBytes)
	decoded := &status.Error{Message: readValue(d, msgp.ReadStringBytes)}
	decoded.Code = status.Code(readValue(d, msgp.ReadUint64Bytes))
	sentinel := d.schema.Sentinels[readValue(d, msgp.ReadStringBytes)]
	if sentinel == nil {
		return decoded
	}
	return fmt.Errorf("%w%.0w", decoded, sentinel)
}

func (d *decoder) decodeStruct(target reflect.Value) {
	switch {
	case isAtomic(target.Type()):
		store := target.Addr().MethodByName("Store")
		value := reflect.New(store.Type().In(0)).Elem()
		d.decodeValue(value)
		store.Call([]reflect.Value{value})
	case target.Type() == uniqueStringType:
		target.Set(reflect.ValueOf(unique.Make(readValue(d, msgp.ReadStringBytes))))
	default:
		declaration := d.schema.getLayout(target.Type())
		for range readValue(d, msgp.ReadMapHeaderBytes) {
			d.decodeField(target, d.readKey(declaration))
		}
	}
}

// readKey returns nil for a retired field, and for one that a later build has added to a tuple or as optional.
func (d *decoder) readKey(declaration *layout) *field {
	key := readValue(d, msgp.ReadIntBytes)
	index := ^key
	isOptional := index >= optionalKeyBase
	if isOptional {
		key = index - optionalKeyBase
	}
	if key >= 0 {
		var isKnown bool
		index, isKnown = declaration.indexByName[d.names[key]]
		if !isKnown && isOptional {
			return nil
		} else if !isKnown {
			panic(fmt.Sprintf("this build has no field %s.%s", declaration.name, d.names[key]))
		}
	}
	if index < 0 || index >= len(declaration.fields) {
		return nil
	}
	return &declaration.fields[index]
}

func (d *decoder) decodeField(parent reflect.Value, decoded *field) {
	switch {
	case decoded != nil && decoded.isCopied():
		d.decodeValue(decoded.locate(parent))
	case decoded != nil && decoded.rule == ruleDescriptor:
		descriptor := readValue(d, msgp.ReadIntBytes)
		if descriptor >= 0 {
			descriptor = d.Descriptors[descriptor]
		}
		decoded.locate(parent).SetInt(int64(descriptor))
	default:
		d.skipValue()
	}
}
