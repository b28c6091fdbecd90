// Command chat is a private chat between two people, who need not be online together.
//
//	go run ./examples/chat -dir /tmp/ann            prints Ann's identity
//	go run ./examples/chat -dir /tmp/ben lnt1...    writes to Ann, who can then answer
//
// Kill it at any moment: a line that was sent still arrives, once and in order.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/signal"
	"sync/atomic"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
)

func main() {
	networkFile := flag.String("network", ".lanternet/network.json", "the network `file`")
	dir := flag.String("dir", "", "`directory` that keeps your identity; without one it lasts for this run")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := run(ctx, *networkFile, *dir, flag.Arg(0)); err != nil && ctx.Err() == nil {
		log.Fatal(err)
	}
}

type chat struct {
	*client.Client
	peer atomic.Pointer[client.Identity] // the one given, or else the first who writes
}

func run(ctx context.Context, networkFile, dir, peer string) (err error) {
	file, err := os.ReadFile(networkFile)
	if err != nil {
		return err
	}
	network, err := chain.ParseNetwork(file)
	if err != nil {
		return err
	}
	var c chat
	if peer != "" {
		id, err := client.ParseIdentity(peer)
		if err != nil {
			return err
		}
		c.peer.Store(&id)
	}
	if c.Client, err = client.Open(client.Config{Network: network, Dir: dir}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	if err := c.Connect(ctx); err != nil {
		return err
	}
	fmt.Println("you are", c.Identity())
	go c.talk(ctx)
	return c.listen(ctx)
}

func (c *chat) listen(ctx context.Context) error {
	for letter, err := range c.Receive(ctx) {
		if err != nil {
			return err
		}
		c.peer.CompareAndSwap(nil, &letter.From)
		fmt.Printf("%.12s: %q\n", letter.From, letter.Payload)
		if err := c.Ack(letter); err != nil {
			return err
		}
	}
	return nil
}

func (c *chat) talk(ctx context.Context) {
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, math.MaxInt) // Send refuses a line that is too long, and the chat goes on.
	for lines.Scan() {
		peer := c.peer.Load()
		if peer == nil {
			fmt.Println("nobody has written yet; give them your identity, or start again with theirs")
			continue
		}
		sending, err := c.Send(ctx, *peer, lines.Bytes())
		if err != nil {
			fmt.Println("not sent:", err)
			continue
		}
		go func() { // the next line need not wait for this receipt
			if _, err := sending.Delivered(ctx); err == nil {
				fmt.Printf("(line %d delivered)\n", sending.Number)
			} else if ctx.Err() == nil {
				fmt.Printf("(line %d failed: %v)\n", sending.Number, err)
			}
		}()
	}
	if err := lines.Err(); err != nil {
		fmt.Println("no more is sent:", err)
	}
}
