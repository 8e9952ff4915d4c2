// Package version identifies this build.
package version

// Cluster is the version of the wire protocols, the stored formats and the effects of commands. A
// release that changes any of them increments it. Processes of different cluster versions refuse each
// other, and a node refuses a data directory of a higher one. See docs/formats.md.
const Cluster = 4

// Software is set by deploy/build-package.
var Software = "development"
