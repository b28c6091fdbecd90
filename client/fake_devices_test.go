package client_test

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// released returns how many of a box's messages have been dropped.
func (b *box) released() uint64 {
	if b.ack == nil {
		return 0
	}
	return b.ack.Position.Number
}

// acknowledged returns how many of a box's messages a device is served no more.
func (b *box) acknowledged(device mail.Device) uint64 {
	return max(b.released(), b.parts[device].Position.Number)
}

func (n *node) list(request call.List) (page call.Listed) {
	for stream, b := range n.boxes {
		if stream.Recipient != mail.AddressOf(request.Pass.Holder) || b.released() >= uint64(b.delivered) {
			continue
		}
		unread := call.Unread{Stream: stream, Head: b.positions[b.delivered-1], Messages: 1}
		if stream.IsRule() {
			unread.Rule = &b.messages[0]
		}
		if !request.Devices || stream.IsRule() {
			page.Boxes = append(page.Boxes, unread)
		}
	}
	return page
}

// current reports whether a device goes by its identity's list.
func (n *node) current(recipient address.Address, device mail.Device) bool {
	var rules []mail.DeviceRule
	for stream, b := range n.boxes {
		if stream.Recipient == recipient && stream.IsRule() && b.delivered > 0 && b.ack == nil {
			if rule, ok := mail.ParseDeviceRule(b.messages[0].Payload); ok {
				rules = append(rules, rule)
			}
		}
	}
	list := mail.ListDevices(n.chain.Network, rules)
	return n.lax || list.Current(device)
}

func (n *node) takeAcks(acks []mail.Ack) error {
	for _, ack := range acks {
		b := n.boxes[ack.Stream]
		switch {
		case b == nil || !slices.Contains(b.positions, ack.Position) || ack.CheckDevice(n.chain.Network) != nil:
		case ack.Position.Number <= b.acknowledged(ack.Device):
		case !n.current(ack.Stream.Recipient, ack.Device):
			return mail.ErrDevices
		case ack.Complete():
			b.ack = &ack
		default:
			b.takePart(&ack)
		}
	}
	return nil
}

func (b *box) takePart(ack *mail.Ack) {
	if b.parts == nil {
		b.parts = map[mail.Device]mail.Ack{}
	}
	b.parts[ack.Device] = *ack
	var parts []mail.Ack
	for number := range ack.Device.Of {
		part := b.parts[mail.Device{Number: number + 1, Of: ack.Device.Of, List: ack.Device.List}]
		if part.Position.Number <= b.released() {
			return
		}
		parts = append(parts, part)
	}
	b.ack = new(mail.CombineAcks(parts))
}
