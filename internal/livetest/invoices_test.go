package livetest

import (
	"bufio"
	"bytes"
	"os"
	"path/filepath"

	"github.com/lanternet/lanternet/client"
)

// deliverInvoices runs examples/invoices. What it returns checks the receipts as an auditor does, later on.
func (l *live) deliverInvoices(networkFile string) (audit func(networkFlag string)) {
	l.check(os.Mkdir(filepath.Join(l.dir, "outbox"), 0o700))
	supplier, err := l.command("invoices", "-network", networkFile, "identity", "outbox").Output()
	l.check(err)
	receiver := l.command("invoices", "-network", networkFile, "receive", "inbox", string(bytes.TrimSpace(supplier)))
	out, _ := receiver.StdoutPipe()
	l.check(receiver.Start())
	defer func() { _, _ = receiver.Process.Kill(), receiver.Wait() }()
	customer := l.hear(bufio.NewScanner(out), "lnt1")
	invoices := map[string][]byte{}
	for name, size := range map[string]int{"outbox/17.pdf": 900, "outbox/18.pdf": 300_000} {
		invoices[name] = l.randomFile(name, size) // and the second run must not send the first again
		sender := l.command("invoices", "-network", networkFile, "send", "outbox", customer)
		if out, err := sender.CombinedOutput(); err != nil {
			l.Fatalf("%v: %s", err, out)
		}
	}
	if received, _ := filepath.Glob(filepath.Join(l.dir, "inbox/*.pdf")); len(received) != len(invoices) {
		l.Fatalf("the customer has %v", received)
	}
	return func(networkFlag string) {
		for name, content := range invoices {
			l.word("stamp", networkFlag, name+".receipt")
			verdict, _ := l.lanternet(0, "", "verify", name+".receipt", "--payload", name,
				"--to", customer, networkFlag)
			l.contains(verdict, "proof for good", "recipient has confirmed", filepath.Base(name))
			file, _ := os.ReadFile(filepath.Join(l.dir, name+".receipt"))
			receipt, err := client.ParseDossier(file)
			l.check(err)
			received, _ := os.ReadFile(filepath.Join(l.dir, "inbox", receipt.Receipt.Message.Hash.String()+".pdf"))
			if !bytes.Equal(received, content) {
				l.Errorf("%s has not arrived as it was", name)
			}
		}
	}
}
