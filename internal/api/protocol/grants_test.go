package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

func TestSplitGrantsAppliesNoWiderPermissionAtOnce(t *testing.T) {
	stored := model.Attributes{UID: 7, GID: 8, Mode: 0o640}
	for name, test := range map[string]struct {
		user, mode, uid, expectedMode uint32
		expectedMask                  AttributeMask
	}{
		"narrower":         {user: 7, uid: 7, mode: 0o600, expectedMode: 0o600},
		"wider":            {user: 7, uid: 7, mode: 0o644, expectedMode: 0o640, expectedMask: SetMode},
		"mixed":            {user: 7, uid: 7, mode: 0o604, expectedMode: 0o600, expectedMask: SetMode},
		"another owner":    {uid: 9, mode: 0o640, expectedMode: 0o640, expectedMask: SetUID},
		"setuid by root":   {uid: 7, mode: 0o4750, expectedMode: 0o640, expectedMask: SetMode},
		"setuid by a user": {user: 7, uid: 7, mode: 0o4750, expectedMode: 0o4750},
	} {
		request := SetAttributesRequest{
			User: model.MakeUser(test.user), Mask: SetPermissions,
			Attributes: model.Attributes{UID: test.uid, GID: 8, Mode: test.mode},
		}
		immediate, deferred := request.SplitGrants(&stored)
		actual := stored
		immediate.Mask.Copy(&actual, &immediate.Attributes)
		require.Equal(t, model.Attributes{UID: 7, GID: 8, Mode: test.expectedMode}, actual, name)
		require.Equal(t, test.expectedMask, deferred.Mask, name)
		deferred.Mask.Copy(&actual, &deferred.Attributes)
		require.Equal(t, request.Attributes, actual, name)
	}
}
