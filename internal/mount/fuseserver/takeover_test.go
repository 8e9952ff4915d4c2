package fuseserver

import (
	"reflect"
	"testing"
)

func TestTakeoverDeclaresEachField(t *testing.T) {
	err := takeoverSchema.Check(reflect.TypeFor[mountState]())
	if err != nil {
		t.Fatalf("internal/mount/fuseserver/takeover_fields.txt, whose header explains the rules, is outdated:\n%v", err)
	}
}
