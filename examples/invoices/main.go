// Command invoices delivers a folder of invoices, and keeps beside each a receipt that an auditor can check offline.
// Either side may be killed, and run again.
//
//	go run ./examples/invoices identity outbox       # prints the supplier's identity
//	go run ./examples/invoices receive inbox lnt1…   # takes that, prints the customer's identity, and goes on
//	go run ./examples/invoices send outbox lnt1…
//	lanternet verify outbox/17.pdf.receipt --payload outbox/17.pdf --to lnt1…
//
// After the network file's next revision, `lanternet stamp outbox/*.receipt` makes the receipts proof for good.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

const pdf, receiptSuffix = "application/pdf", ".receipt"

func main() {
	networkFile := flag.String("network", ".lanternet/network.json", "the network `file`")
	flag.Parse()
	network, folder := must(chain.ParseNetwork(must(os.ReadFile(*networkFile)))), flag.Arg(1)
	config := client.Config{Network: network, Dir: filepath.Join(folder, ".state")} // which has the identity too
	switch {
	case flag.Arg(0) == "send" && flag.NArg() == 3:
		send(context.Background(), config, folder, must(client.ParseIdentity(flag.Arg(2))))
	case flag.Arg(0) == "receive" && flag.NArg() == 3:
		receive(context.Background(), config, folder, must(client.ParseIdentity(flag.Arg(2))))
	case flag.Arg(0) == "identity" && flag.NArg() == 2:
		config.Hold = true // so that nothing saved is sent now
		c := must(client.Open(config))
		fmt.Println(c.Identity())
		check(c.Close())
	default:
		log.Fatal("usage: invoices send FOLDER CUSTOMER, invoices receive FOLDER SUPPLIER, or invoices identity FOLDER")
	}
}

func send(ctx context.Context, config client.Config, folder string, customer client.Identity) {
	// The client forgets a letter only once this has returned, so each invoice is new, or pending, or has its receipt.
	config.Ended = func(outcomes []client.Outcome) error {
		for _, outcome := range outcomes {
			check(outcome.Err) // it may have arrived, so someone must ask the customer
			receipt := outcome.Delivery.Dossier()
			receipt.Network = config.Network.ID
			save(filepath.Join(folder, receipt.Opening.Envelope.Name+receiptSuffix), receipt.File())
		}
		return nil
	}
	c := must(client.Open(config))
	for _, sending := range c.Pending() {
		must(sending.Delivered(ctx))
	}
	var receipts []string
	for _, entry := range must(os.ReadDir(folder)) {
		path := filepath.Join(folder, entry.Name())
		if filepath.Ext(path) != ".pdf" {
			continue
		}
		if _, err := os.Stat(path + receiptSuffix); errors.Is(err, os.ErrNotExist) {
			file := must(os.Open(path))
			sending := must(c.Post(ctx, customer, mail.Envelope{Name: entry.Name(), Type: pdf, Confirm: true}, file))
			check(file.Close())
			must(sending.Delivered(ctx))
		}
		if receipt := load(path + receiptSuffix); receipt.Stamp == nil {
			check(c.Stamp(ctx, receipt)) // waits for the anchors, without whose stamp a receipt expires
			save(path+receiptSuffix, receipt.File())
		}
		receipts = append(receipts, path+receiptSuffix)
	}
	for _, path := range receipts { // the customer may take days
		if receipt := load(path); receipt.Confirmation == nil {
			receipt.Confirmation = must(c.AwaitConfirmation(ctx, customer, receipt.Receipt.Message.Hash))
			save(path, receipt.File())
			fmt.Println("confirmed:", path)
		}
	}
	check(c.Close())
}

func receive(ctx context.Context, config client.Config, folder string, supplier client.Identity) {
	c := must(client.Open(config))
	fmt.Println(c.Identity())
	for letter, err := range c.Receive(ctx) {
		check(err)
		// A stranger gets no signature, and does not learn when the customer reads.
		if letter.From == supplier && letter.Type == pdf && letter.Confirm && !letter.Incomplete {
			save(filepath.Join(folder, letter.ID().String()+".pdf"), letter.Payload) // its Name is not safe as a path
			if _, err := c.Confirm(ctx, letter); err != nil {
				log.Printf("%v gets no confirmation: %v", letter.From, err)
			}
			fmt.Printf("%q from %v\n", letter.Name, letter.From)
		}
		check(c.Ack(letter))
	}
}

func load(path string) *client.Dossier { return must(client.ParseDossier(must(os.ReadFile(path)))) }

// save puts a file on disk, whole or not at all.
func save(path string, content []byte) {
	file, dir := must(os.Create(path+".new")), must(os.Open(filepath.Dir(path)))
	must(file.Write(content))
	check(errors.Join(file.Sync(), file.Close()))
	check(errors.Join(os.Rename(file.Name(), path), dir.Sync(), dir.Close()))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
