package record

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"sync"
	"time"

	"github.com/lanternet/lanternet/client"
)

// secondDevice ends the name of an actor that must get all that the one without it does.
const secondDevice = "/2"

// twoDevices are two `recv` of one identity, each of which is killed by itself.
func (r *recorder) twoDevices(name string) {
	var devices sync.WaitGroup
	for actor, device := range map[string]string{name: "1/2", name + secondDevice: "2/2"} {
		devices.Go(func() {
			r.harass(r.reading, actor, func(int) *exec.Cmd {
				return r.command(r.program, "recv", name, "--json", "--device", device)
			}, func(line []byte) { r.take(actor, line) })
		})
	}
	devices.Wait()
}

// eventReader takes its mail from the event stream of a gateway that is killed, and acknowledges each letter before it takes the next.
func (r *recorder) eventReader(name string) {
	listen := freeAddress()
	var gateway sync.WaitGroup
	defer gateway.Wait()
	gateway.Go(func() {
		r.harass(r.reading, name+" gateway", func(int) *exec.Cmd { return r.command(r.program, "gateway", name, "--listen", listen) }, func([]byte) {})
	})
	for pause(r.reading, 100*time.Millisecond) {
		response, err := http.Get("http://" + listen + "/v1/mail")
		if err != nil {
			continue
		}
		lines := bufio.NewReader(response.Body)
		for line, err := lines.ReadBytes('\n'); err == nil; line, err = lines.ReadBytes('\n') {
			data, ok := bytes.CutPrefix(line, []byte("data: "))
			if !ok {
				continue
			}
			var letter struct{ ID string }
			must(0, json.Unmarshal(data, &letter))
			r.take(name, data)
			if status, _ := ask(http.MethodDelete, "http://"+listen+"/v1/mail/"+letter.ID, "", ""); status != http.StatusNoContent {
				r.log(event{Actor: name, What: restarted}) // so only now may a letter come again
				break
			}
		}
		response.Body.Close()
	}
}

// listingReader acknowledges nothing until the end. Its listings must count all that had a receipt, and no more than was posted.
// It also makes and undoes a rule, which the next listing must show.
func (r *recorder) listingReader(name string) {
	stranger := r.id(r.name(name+"-stranger", "*"))
	for i := 0; pause(r.reading, 3*time.Second); i++ {
		c := must(client.Open(client.Config{Network: r.network, Secret: r.secret(name)}))
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		err := []func(context.Context, client.Identity) error{c.Block, c.Allow, c.Reset}[i%3](ctx, stranger)
		least := r.count(receipted, name)
		var box client.Mailbox
		if err == nil {
			box, err = c.Mailbox(ctx)
		}
		listed := 0
		for _, unread := range box.Unread {
			listed += int(unread.Messages)
		}
		if most, rules := r.count(posted, name), fmt.Sprint(len(box.Blocked), len(box.Allowed)); err != nil {
			r.wrong(name, "a rule or a listing failed: %v", err)
		} else if listed < least || listed > most || rules != []string{"1 0", "0 1", "0 0"}[i%3] {
			r.wrong(name, "listing %d has %d letters of between %d and %d, and so many blocked and allowed: %s", i, listed, least, most, rules)
		}
		cancel()
		c.Close()
	}
}

// count says of how many messages to a reader something has been noted.
func (r *recorder) count(what, reader string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	labels := map[label]bool{}
	for _, e := range r.events {
		if e.What == what && e.Message.To == reader {
			labels[e.Message] = true
		}
	}
	return len(labels)
}
