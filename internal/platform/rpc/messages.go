package rpc

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple errorMessage reservationRequest

// errorMessage is a status.Error on the wire.
type errorMessage struct {
	Code    uint8
	Message string
	Detail  uint64
}

type reservationRequest struct{ ByteCount int }
