// Package programs tests the mount's POSIX behaviour and options with real programs on a real cluster.
package programs
