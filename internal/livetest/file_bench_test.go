package livetest

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// BenchmarkFile sends 20 MiB in one section of 25, as plain messages and as a file: alone, and then beside a
// bystander who pauses for up to so long between small messages. It reads each back.
func BenchmarkFile(b *testing.B) {
	bin, content := build(b), make([]byte, 20<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	net, err := localnet.Start(localnet.Config{Dir: b.TempDir(), Program: filepath.Join(bin, "lanternet"), Nodes: 25})
	newUser := func(b *testing.B) *user {
		return &user{b, net, bin, b.TempDir(), quorum.GenerateSecret(), mail.Grant{}}
	}
	check := newUser(b).check
	check(err)
	defer net.Close()
	_, err = net.Settle(b.Context(), func(int, int) {})
	check(err)
	for _, pause := range []time.Duration{0, 100 * time.Millisecond, 4 * time.Second} {
		for _, way := range []string{"Messages", "File"} {
			b.Run(fmt.Sprint(way, "/", pause), func(b *testing.B) {
				from, to, bystander := newUser(b), newUser(b).open(), newUser(b)
				sender, stop := from.open(), func() {}
				time.Sleep(2 * time.Second)
				if pause > 0 {
					before := bystander.standBy(pause, "before")
					time.Sleep(10 * time.Second)
					before()
					stop = bystander.standBy(pause, "beside")
				}
				began := time.Now()
				from.sendWhole(sender, to.Identity(), content, way == "File")
				b.ReportMetric(time.Since(began).Seconds(), "s-send")
				stop()
				var read []byte
				for letter, err := range to.Drain(b.Context()) {
					from.check(err)
					read = append(read, letter.Payload...)
				}
				if !bytes.Equal(read, content) {
					b.Fatalf("%d bytes were read, which are not the content", len(read))
				}
			})
		}
	}
}

func (u *user) sendWhole(c *client.Client, to client.Identity, content []byte, asFile bool) {
	var last *client.Sending
	var err error
	if asFile {
		last, err = c.Post(u.Context(), to, mail.Envelope{Name: "file"}, bytes.NewReader(content))
		u.check(err)
	} else {
		for part := range slices.Chunk(content, mail.PartSize) {
			last, err = c.Queue(u.Context(), to, part)
			u.check(err)
		}
	}
	_, err = last.Delivered(u.Context())
	u.check(err)
}

// standBy sends small messages until stop, which reports their waits.
func (u *user) standBy(pause time.Duration, name string) (stop func()) {
	c, err := client.Open(client.Config{Network: u.net.Network})
	u.check(err)
	ctx, cancel := context.WithCancel(u.Context())
	send := func() float64 {
		began := time.Now()
		sending, err := c.Send(u.Context(), u.identity(), []byte(smallText))
		if err == nil {
			_, err = sending.Delivered(u.Context())
		}
		if err != nil {
			u.Error(err)
		}
		return 1000 * time.Since(began).Seconds()
	}
	send()
	done := make(chan []float64)
	go func() {
		var waits []float64
		for ctx.Err() == nil {
			time.Sleep(rand.N(pause))
			waits = append(waits, send())
		}
		done <- slices.Sorted(slices.Values(waits))
	}()
	return func() {
		cancel()
		waits := <-done
		u.check(c.Close())
		u.ReportMetric(waits[len(waits)/2], "ms-p50-"+name)
		u.ReportMetric(waits[len(waits)*99/100], "ms-p99-"+name)
	}
}
