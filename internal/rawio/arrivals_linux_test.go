package rawio

import (
	"net"
	"testing"
	"time"
)

func TestTheKernelSaysWhenUnreadBytesArrived(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := Listen("127.0.0.1:0")
	must(err)
	defer listener.Close()
	out, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	defer out.Close()
	in, err := listener.Accept()
	must(err)
	defer in.Close()
	arrivals, err := in.(*Conn).TimeArrivals()
	must(err)
	// The kernel starts to take timestamps a little after it is first asked.
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		sent := time.Now()
		_, err = out.Write([]byte{1})
		must(err)
		reading := time.Now()
		_, err = in.Read(make([]byte, 1))
		must(err)
		if at := arrivals.Latest(); at.After(sent) && at.Before(reading) {
			return
		}
	}
	t.Error("no byte arrived between its write and its read")
}
