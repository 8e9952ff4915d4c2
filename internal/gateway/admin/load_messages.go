package admin

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple nodeLoad

// nodeLoad has the calls per second of one gateway, by host name or path.
type nodeLoad struct {
	Hosts       map[string]float64
	Directories map[string]float64
	Locks       map[string]float64
}
