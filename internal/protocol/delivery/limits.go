package delivery

import (
	"fmt"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

const (
	// WeightBytes of mail weigh as much as one more message, in the window, the breaker and the spread.
	WeightBytes = 8 << 10
	// PieceBytes of messages go at a time to a destination that is throttled. That is about what it lets in with
	// each timeout.
	PieceBytes = 128 << 10
	// CallBytes is about the memory that a waiting call takes besides its contents.
	CallBytes = 1 << 10
	// ResendWork is the price of the two rounds that a message may take again.
	ResendWork = 2 * time.Millisecond
	// UsefulCall is given back for a call that brings new mail, or lets mail go. How much
	// of that a section takes is for admission control to say, and a busy host may fill it.
	UsefulCall = 2 * quota.Call
)

// ErrCrowded refuses a call for which the node has no memory left.
var ErrCrowded = fmt.Errorf("%w: too many calls are waiting", mail.ErrOverloaded)

// SizeOf returns the bytes that some messages take on disk.
func SizeOf(messages []mail.Message) (size int) {
	for i := range messages {
		size += stream.Size(&messages[i])
	}
	return size
}
