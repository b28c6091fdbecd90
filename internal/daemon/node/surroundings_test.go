package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestOtherPortsAreOpenedIfTheRoutersAreTaken(t *testing.T) {
	home, r := newHomeRouter(t, "WANIPConnection:1", "203.0.113.1", never)
	home.takesOwn = true
	config, told, _ := runAtHome(t, Config{Network: networkAt(t, "public", publicAnchor), Router: r})
	at := next(t, told)
	home.mu.Lock()
	defer home.mu.Unlock()
	for outside, listener := range map[string]net.Listener{at.Endpoint: config.Peers, at.API: config.API} {
		if _, port, _ := strings.Cut(outside, "203.0.113.1:"); home.forwarded[port] != listener.Addr().String() {
			t.Errorf("the node is at %v, and the router forwards %v", at, home.forwarded)
		}
	}
}

func TestAKeyThatAMountHasOpenedToItsGroupIsClosedAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.key")
	_, err := EnsureKey(path)
	must(t, err)
	must(t, os.Chmod(path, 0o660))
	_, err = ReadKey(path)
	must(t, err)
	if info, _ := os.Stat(path); info.Mode().Perm() != 0o600 {
		t.Errorf("its mode is %v", info.Mode())
	}
}

func TestARenewedCertificateIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		certFile, keyFile := filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
		save := func(path, kind string, der []byte) {
			must(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
		}
		issue := func(name string) (saveKey func()) {
			public, private, _ := ed25519.GenerateKey(nil)
			template := &x509.Certificate{DNSNames: []string{name}}
			certificate, _ := x509.CreateCertificate(rand.Reader, template, template, public, private)
			key, _ := x509.MarshalPKCS8PrivateKey(private)
			save(certFile, "CERTIFICATE", certificate)
			return func() { save(keyFile, "PRIVATE KEY", key) }
		}
		issue("old")()
		config, err := ServeCertificate(certFile, keyFile)
		must(t, err)
		expect := func(name string) {
			time.Sleep(rereadCertificate)
			if served, _ := config.GetCertificate(nil); served.Leaf.DNSNames[0] != name {
				t.Errorf("it serves %v, want %s", served.Leaf.DNSNames, name)
			}
		}
		saveKey := issue("new")
		expect("old")
		saveKey()
		expect("new")
	})
}
