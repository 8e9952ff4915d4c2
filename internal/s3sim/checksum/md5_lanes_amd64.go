package checksum

import "golang.org/x/sys/cpu"

var hasLanes = cpu.X86.HasAVX512F

// hashLanes adds length bytes from each of block.inputs to block.state. length is a positive multiple of 64.
//
//go:noescape
func hashLanes(block *laneBlock, constants *laneConstants, length int)
