package core

import "time"

// These bound what a driver keeps waiting. The daemon and the simulator both go by them.
const (
	// A peer that has put PeerShare bytes into a turn waits for the next, so
	// that a flood gets no more of a turn than a busy honest peer.
	PeerShare = 256 << 10
	// Once a turn holds TurnBytes, every peer waits after each frame.
	TurnBytes = 2 << 20
	// FrameCost is added to each frame's length, since tiny frames are not free.
	FrameCost = 512
	// MaxUnsynced bounds the frames that wait for the disk. Beyond it the node takes no input.
	MaxUnsynced = 16 << 20

	// QueueFloor is what the queue to a peer may always hold, so that slow peers cannot crowd out the others.
	QueueFloor = 128 << 10
	// It may grow to QueuePeer while all queues together hold less than QueueAll. Further frames are dropped.
	QueuePeer = 2 * MaxFrame
	QueueAll  = 64 << 20
	// WriteTimeout is how long a peer may take to make room for more, before its connection is closed.
	WriteTimeout = 30 * time.Second
)

// A driver keeps connections to no more than Near nodes of its own section and its neighbours, and Strangers
// others, which makes under 300. But it closes none that was used within StrangerIdle, since an answer may be due on it.
const (
	Near         = 192
	Strangers    = 96
	StrangerIdle = 2 * time.Second
)
