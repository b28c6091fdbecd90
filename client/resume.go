package client

import (
	"context"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

// resumeStream tries to go on in the stream to a recipient that the directory's last client has given up.
// A client whose messages are held does not, since the number that it was granted might lie unused for long.
func (sd *sender) resumeStream(ctx context.Context, to Identity, d draft) {
	c := sd.c
	c.driver.mu.Lock()
	o := sd.streams[to.Address()]
	restored := o != nil && o.restored && o.fits(d)
	c.driver.mu.Unlock()
	if restored && !c.config.Hold {
		o.resuming.Do(func() { o.resume(ctx) })
	}
}

func (o *outgoing) resume(ctx context.Context) {
	mu := &o.c.driver.mu
	mu.Lock()
	resumable := o.stream.Resumable(time.Now())
	mu.Unlock()
	if t := o.c.newTask(); resumable && t.run(ctx, clientcore.Resume{Task: &t.Task, Stream: o.stream}) == nil {
		mu.Lock()
		o.restored = false
		mu.Unlock()
	}
}

// giveUpStreams lets the directory's next client go on in this one's streams. This one must have halted.
func (sd *sender) giveUpStreams() {
	c := sd.c
	c.driver.mu.Lock()
	defer c.driver.mu.Unlock()
	var inputs []clientcore.Input
	for _, o := range sd.streams {
		if !o.restored {
			inputs, o.restored = append(inputs, clientcore.GiveUp{Stream: o.stream}), true
		}
	}
	c.driver.turn(inputs...)
}
