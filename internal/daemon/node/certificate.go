package node

import (
	"crypto/tls"
	"sync"
	"time"
)

// rereadCertificate keeps a flood of handshakes from reading the files for each.
const rereadCertificate = time.Second

// ServeCertificate returns a config that serves the certificate in some files, and its renewals.
// While the files are unreadable or do not match, as in the middle of a renewal, it serves the last good one.
func ServeCertificate(certFile, keyFile string) (*tls.Config, error) {
	first, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	current, read := &first, time.Now()
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(read) >= rereadCertificate {
			read = time.Now()
			if renewed, err := tls.LoadX509KeyPair(certFile, keyFile); err == nil {
				current = &renewed
			}
		}
		return current, nil
	}}, nil
}
