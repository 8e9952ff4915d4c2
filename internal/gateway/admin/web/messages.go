package web

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple samples

// samples maps each metric name to its recent values, newest first. Those of a counter are rates per second.
type samples struct{ Values map[string][]float64 }
