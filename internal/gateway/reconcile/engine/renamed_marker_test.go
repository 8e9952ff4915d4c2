package engine_test

import (
	"math/rand/v2"
	"testing"
)

// The import of the marker without permissions, or that of d/a, can create d with the permissions of the later marker.
func TestRandomSchedulesMoveThePermissionsOfAMarkerThatOvertakesAnImport(t *testing.T) {
	programs := []string{
		"rename d e; PUT d/; MARK d/; rename d f; rename d f", "rename d e; PUT d/; PUT d/a; MARK d/; rename d f; rename d f",
		"MARK e/; rename d e; PUT d/; rename d e; MARK d/; rename d e",
	}
	checkSeeds(t, func(random *rand.Rand) scenario {
		s := scenario{setup: parseProgram("list .; mkdir d"), program: parseProgram(programs[random.IntN(len(programs))])}
		s.hasPermissions, s.usersFirst = true, random.IntN(2) > 0
		return s
	})
}
