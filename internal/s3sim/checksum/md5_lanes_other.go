//go:build !amd64

package checksum

const hasLanes = false

func hashLanes(*laneBlock, *laneConstants, int) { panic("hashLanes needs AVX-512") }
