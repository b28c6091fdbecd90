package rawio

// floodTurn connections take about half a millisecond to accept and close.
const floodTurn = 16

// Flood keeps a loop that accepts a flood of connections from holding a node's one processor.
//
// Such a loop never blocks, and while anything is runnable Go looks at the other
// sockets only every 10 ms. Each message needs its leader to look several times.
type Flood struct{ count int }

// Note counts a connection from a host that has had too much, and now and then lets the other sockets be served.
func (f *Flood) Note() {
	if f.count++; f.count%floodTurn == 0 {
		yield()
	}
}
