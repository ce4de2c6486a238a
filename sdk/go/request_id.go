package edgeward

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"time"
)

// RequestID names one write, so that it takes effect at most once. It carries its issue time,
// because results are kept only for a while: it is a UUIDv7 as text, or see [NamedRequestID].
type RequestID string

// NewRequestID returns a fresh ID, issued now.
func NewRequestID() RequestID {
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16)
	rand.Read(id[6:])
	id[6] = id[6]&0x0f | 0x70 // The version.
	id[8] = id[8]&0x3f | 0x80 // The variant.
	text := hex.AppendEncode(make([]byte, 0, 36), id[:4])
	for _, part := range [][]byte{id[4:6], id[6:8], id[8:10], id[10:]} {
		text = hex.AppendEncode(append(text, '-'), part)
	}
	return RequestID(text)
}

// randomNumber is never zero. Like an ID it comes straight from the system, since an image of the
// process would copy any generator in memory.
func randomNumber() uint64 {
	var bytes [8]byte
	rand.Read(bytes[:])
	return binary.BigEndian.Uint64(bytes[:]) | 1
}

// NamedRequestID gives the same ID to everybody who knows the same time and name, such as the
// servers that might each handle one player's order.
func NamedRequestID(issued time.Time, name string) RequestID {
	return RequestID(fmt.Sprintf("%013d-%s", issued.UnixMilli(), name))
}
