package main

import (
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/lanternet/lanternet/internal/lab/slow"
	"github.com/lanternet/lanternet/internal/localnet"
)

func TestMain(m *testing.M) { testscript.Main(suite{m}, map[string]func(){"lanternet": main}) }

// suite reads the tests' flags only once it is known that this process is not a command of a script.
type suite struct{ *testing.M }

func (s suite) Run() int {
	slow.Skip()
	return s.M.Run()
}

// TestScripts runs the commands as an operator would. Each script has six free addresses, $A1 to $A6.
func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir: "testdata", RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Setenv("XDG_DATA_HOME", filepath.Join(env.WorkDir, "data"))
			return pickAddresses(env)
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits": exits, "await": await, "sleep": sleep, "capture": capture, "terminate": terminate,
			"certify": certify,
		},
	})
}

// pickAddresses stays clear of the ports that the system gives to outgoing connections.
func pickAddresses(env *testscript.Env) error {
	for n := 1; n <= 6; {
		address := fmt.Sprintf("%s:%d", localnet.Loopback(), 8000+rand.IntN(4000))
		if listener, err := net.Listen("tcp", address); err == nil {
			defer listener.Close()
			env.Setenv(fmt.Sprint("A", n), address)
			n++
		}
	}
	return nil
}

func exitCode(err error) int {
	var exit *exec.ExitError
	if errors.As(err, &exit) {
		return exit.ExitCode()
	} else if err != nil {
		return -1
	}
	return 0
}

// exits CODE ARGS... runs lanternet, and wants that exit code.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	if got := exitCode(ts.Exec("lanternet", args[1:]...)); strconv.Itoa(got) != args[0] {
		ts.Fatalf("exit code %d, want %s", got, args[0])
	}
}

// await PATTERN PROGRAM ARGS... runs a program until its output matches.
func await(ts *testscript.TestScript, _ bool, args []string) {
	pattern := regexp.MustCompile(args[0])
	for deadline := time.Now().Add(3 * time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if _ = ts.Exec(args[1], args[2:]...); pattern.MatchString(ts.ReadFile("stdout")) {
			return
		}
	}
	ts.Fatalf("never saw %q", args[0])
}

func sleep(ts *testscript.TestScript, _ bool, args []string) {
	d, err := time.ParseDuration(args[0])
	ts.Check(err)
	time.Sleep(d)
}

// capture NAME puts the last output in a variable.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	ts.Setenv(args[0], strings.TrimSpace(ts.ReadFile("stdout")))
}

// terminate sends SIGTERM to the newest background command.
func terminate(ts *testscript.TestScript, _ bool, _ []string) {
	running := ts.BackgroundCmds()
	ts.Check(running[len(running)-1].Process.Signal(syscall.SIGTERM))
}

// certify ADDRESS writes cert.pem and key.pem for that address's host, and has the commands trust the certificate.
func certify(ts *testscript.TestScript, _ bool, args []string) {
	host, _, err := net.SplitHostPort(args[0])
	ts.Check(err)
	public, private, err := ed25519.GenerateKey(nil)
	ts.Check(err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.ParseIP(host)}, NotAfter: time.Now().Add(24 * time.Hour)}
	certificate, err := x509.CreateCertificate(cryptorand.Reader, template, template, public, private)
	ts.Check(err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	ts.Check(err)
	save := func(name, kind string, der []byte) {
		ts.Check(os.WriteFile(ts.MkAbs(name), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
	}
	save("cert.pem", "CERTIFICATE", certificate)
	save("key.pem", "PRIVATE KEY", key)
	ts.Setenv("SSL_CERT_FILE", ts.MkAbs("cert.pem"))
}
