package keytable

import (
	"cmp"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Validate implements statemachine.Validator.
func (b *TransitionBatch) Validate(shardCount int) (err error) {
	for index := range b.Transitions {
		if intent := b.Transitions[index].Intent; intent != nil && !intent.IsDelete() {
			err = cmp.Or(err, intent.File.Location.Directory.ValidateDirectory(shardCount))
		}
		if request := b.Transitions[index].Import; request != nil && request.Directory != 0 {
			err = cmp.Or(err, request.Directory.ValidateDirectory(shardCount))
			if key := b.Transitions[index].Key; request.Kind == model.KindDirectory &&
				(request.Version.Size > 0 || key != "" && !strings.HasSuffix(key, "/")) {
				return status.Errorf(status.InvalidArgument, "key %q with %d bytes is not a directory marker", key,
					request.Version.Size)
			}
		}
	}
	return err
}
