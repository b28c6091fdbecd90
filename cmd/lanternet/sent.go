package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/mail"
)

const sentHelp = `List what became of the messages that "lanternet send" has saved here, the newest
first. That needs no network. With a record's serial, show that one, write its
receipt file, or erase it. A record holds no content.

Records are kept for 30 days after their messages have ended, until the next receipt,
and in 32 MiB, which holds some tens of thousands.
--keep-for and --keep-size change that from then on.
A record stays while the file of a "send --receipt" is yet to be written.

A receipt lasts only with a stamp. It gets one from a "send" that runs between five
minutes and six hours later, or as its file is written in that time. Until two days
have passed, either still renews the last 256 receipts of each stream.`

type sentRun struct {
	*home
	as, to, since, until string
	receiptFile, size    string
	states               []string
	erase                bool
	timeout              time.Duration
	query                client.Query
	config               client.Config
	names                nameBook
}

func sentCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use: "sent [SERIAL]", Short: "List sent messages, and write their receipts", Long: sentHelp, Args: cobra.MaximumNArgs(1),
		Example: "  lanternet sent --to bob --since 2027-01-05\n  lanternet sent --state pending,unknown\n" +
			"  lanternet sent 1799570400123456 --receipt proof.json",
	}
	r := &sentRun{home: a.newHome(cmd)}
	r.nodeFlags(cmd)
	f := cmd.Flags()
	f.StringVar(&r.as, "as", ownName, "`name` of the identity that sent")
	f.StringVar(&r.to, "to", "", "list only the messages to this `recipient`")
	listFlag(f, &r.states, "state", "list only these `states`: pending, delivered, unknown or refused")
	f.StringVar(&r.since, "since", "", "list from this `time` on: a day such as 2027-01-05, a time such as 2027-01-05T17:00, or 48h for so long ago")
	f.StringVar(&r.until, "until", "", "list up to this `time`, or to the end of this day")
	f.IntVar(&r.query.Limit, "limit", sent.UsualPage, "list so many, up to 1000")
	before := f.String("before", "", "list the page that follows this `serial`")
	f.StringVar(&r.receiptFile, "receipt", "", "write the record's receipt to a `file` that \"lanternet verify\" checks offline")
	f.BoolVar(&r.erase, "erase", false, "erase the record, with its receipt")
	f.DurationVar(&r.config.Keep.For, "keep-for", 0, "keep records for so long from now on, or with 0 not at all")
	f.StringVar(&r.size, "keep-size", "", "keep records in this `size` from now on, such as 200MB; the larger, the slower each send starts")
	f.DurationVar(&r.timeout, "timeout", time.Minute, "how long to wait for a running send, and for a receipt's proof")
	cmd.MarkFlagsMutuallyExclusive("receipt", "erase")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if err := checkSentFlags(f, len(args) > 0); err != nil {
			return err
		}
		if f.Changed("before") {
			if r.query.Before, err = parseSerial(*before); err != nil {
				return err
			}
		}
		if err := r.prepare(f); err != nil {
			return err
		}
		ctx, stop := interruptible(cmd)
		defer stop()
		ctx, stop = context.WithTimeout(ctx, r.timeout)
		defer stop()
		if len(args) > 0 {
			return r.aboutOne(ctx, args[0])
		}
		return r.list(ctx)
	}
	return cmd
}

// checkSentFlags refuses those that would be ignored.
func checkSentFlags(f *pflag.FlagSet, one bool) error {
	unfit, why := []string{"receipt", "erase"}, "needs a record's serial, which `lanternet sent` lists"
	if one {
		unfit, why = []string{"to", "state", "since", "until", "limit", "before"}, "is for a list, and not for one record"
	}
	for _, name := range unfit {
		if f.Changed(name) {
			return fail(exitUsage, fmt.Errorf("--%s %s", name, why), "")
		}
	}
	for _, name := range []string{"state", "since", "until", "receipt", "keep-size"} {
		if value := f.Lookup(name).Value.String(); f.Changed(name) && (value == "" || value == "[]") {
			return fail(exitUsage, fmt.Errorf("--%s is empty", name), "give it a value, or leave it out")
		}
	}
	return nil
}

func parseSerial(text string) (uint64, error) {
	serial, err := strconv.ParseUint(text, 10, 63)
	if err != nil || serial == 0 {
		return 0, fail(exitUsage, fmt.Errorf("%q is not the serial of a record", text), "`lanternet sent` lists those; to choose a recipient, give --to")
	}
	return serial, nil
}

// parseMoment reads a time in the local zone, unless it names one. A day means its start, or else its end.
func parseMoment(text string, endOfDay bool) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if ago, err := time.ParseDuration(text); err == nil && ago >= 0 {
		return time.Now().Add(-ago), nil
	}
	for _, layout := range []string{time.DateOnly, "2006-01-02T15:04", "2006-01-02T15:04:05", time.RFC3339} {
		t, err := time.ParseInLocation(layout, strings.Replace(text, " ", "T", 1), time.Local)
		if err == nil && t.Before(time.Unix(0, 0)) { // the zero time would select all
			return time.Unix(0, 0), nil
		} else if err == nil && layout == time.DateOnly && endOfDay {
			return t.AddDate(0, 0, 1), nil
		} else if err == nil {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a day such as 2027-01-05, a time such as 2027-01-05T17:00, or a length such as 48h", text)
}

func (r *sentRun) prepare(f *pflag.FlagSet) error {
	var flaws [4]error
	r.query.Since, flaws[0] = parseMoment(r.since, false)
	r.query.Until, flaws[1] = parseMoment(r.until, true)
	r.config.Keep.Bytes, flaws[2] = parseSize(r.size)
	for _, name := range r.states {
		if _, err := sent.ParseState(name); err != nil {
			flaws[3] = fmt.Errorf("--state has %q: %w", name, err)
		}
		r.query.States = append(r.query.States, client.State(name))
	}
	err := errors.Join(flaws[:]...)
	if err == nil && (r.query.Limit < 1 || r.query.Limit > client.MaxPage) {
		err = fmt.Errorf("--limit is from 1 to %d", client.MaxPage)
	}
	if err != nil {
		return fail(exitUsage, err, "")
	}
	if f.Changed("keep-for") && r.config.Keep.For == 0 {
		r.config.Keep.For = client.Never
	}
	if err := r.mustExist(r.as); err != nil { // a new identity has sent nothing
		return err
	}
	if f.Changed("to") {
		if r.query.To, err = r.resolve(r.to); err != nil {
			return err
		}
	}
	r.config.Hold = true // so that nothing leaves
	r.config, err = r.clientConfig(r.as, sendUse, r.config)
	return err
}

// page opens a client only if it must, since that checks all records first.
func (r *sentRun) page(ctx context.Context) (page client.Page, err error) {
	if r.config.Keep == (client.Keep{}) && !hasOldLedger(r.config.Dir) && !exists(filepath.Join(r.config.Dir, oldMailings)) {
		if !exists(r.config.Dir) {
			return page, nil
		}
		if page, err = client.ListRecords(r.config.Dir, r.query); err == nil {
			return page, nil
		}
	}
	c, err := r.openSent(ctx, r.as, r.config)
	if err != nil {
		return page, err
	}
	page, err = c.Records.List(r.query)
	return page, errors.Join(err, c.Close())
}

func (r *sentRun) list(ctx context.Context) error {
	page, err := r.page(ctx)
	if err != nil {
		return err
	}
	switch keep := page.Keep; {
	case r.config.Keep == (client.Keep{}):
	case keep.For < 0:
		r.progress("records are kept only until their messages have ended")
	default:
		r.progress("records are kept for %v, and in %s", keep.For, humanize.IBytes(uint64(keep.Bytes)))
	}
	if err := r.show(page.Records...); err != nil {
		return err
	}
	if len(page.Records) == 0 {
		r.progress("there are no such records")
	} else if page.Next != 0 {
		r.progress("there are more: repeat this with --before %d", page.Next)
	}
	return nil
}

func (r *sentRun) aboutOne(ctx context.Context, text string) (err error) {
	serial, err := parseSerial(text)
	if err != nil {
		return err
	}
	c, err := r.openSent(ctx, r.as, r.config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	record, err := c.Records.Get(serial)
	switch {
	case err != nil:
		return fail(exitFailure, err, "`%s` lists those that there are", r.commandLine("sent", "--as", r.as))
	case (r.erase || r.receiptFile != "") && record.State == client.StatePending:
		return fail(exitSaved, client.ErrStillPending, "`%s` goes on with it", r.commandLine("send", "--resume", "--as", r.as))
	case r.erase:
		if err := c.Records.Erase(serial); err != nil {
			return err
		}
		return r.print(map[string]any{"serial": serial, "erased": true}, func(w io.Writer) { fmt.Fprintln(w, "the record is erased") })
	case r.receiptFile != "":
		if record, err = r.export(ctx, c, record); err != nil {
			return err
		}
	}
	return r.show(record)
}

// export returns the record as it is afterwards.
func (r *sentRun) export(ctx context.Context, c *client.Client, record client.Record) (client.Record, error) {
	if record.State != client.StateDelivered {
		return record, fmt.Errorf("%w: it is %s", client.ErrNoReceipt, record.State)
	}
	if _, err := r.exportReceipt(ctx, c, &record, r.receiptFile, r.confirmationOf(&record)); err != nil {
		return record, err
	}
	file, _ := filepath.Abs(r.receiptFile) // it has just been written
	now, err := c.Records.Get(record.Serial)
	if err == nil && owedFile(now.Key) == file {
		now.Key, err = "", c.Records.SetKey(now.Serial, "")
	}
	return now, err
}

// confirmationOf returns one that a wait has had, or that recv has kept for it.
func (r *sentRun) confirmationOf(record *client.Record) *mail.Confirmation {
	if record.Envelope == nil || !record.Envelope.Confirm {
		return nil
	}
	kept := keptAnswers(r.stateDirOf(r.as, answersUse, r.config.Network))
	if letter := kept.find(record.To, record.ID, true); letter != nil {
		return letter.Confirmation
	}
	return nil
}

// sentResult is a record as the command prints it.
type sentResult struct {
	client.Record
	Recipient string `json:"recipient_address"`
	Owed      string `json:"receipt_owed_to,omitempty"`
}

func (r *sentRun) show(records ...client.Record) error {
	table := tabwriter.NewWriter(r.stdout, 0, 0, 2, ' ', 0)
	for i, record := range records {
		result := sentResult{record, record.Address.String(), owedFile(record.Key)}
		if f := r.confirmationOf(&record); f != nil {
			result.Confirmed = f.Time
		}
		if result.Key = ""; r.json {
			if err := r.print(result, nil); err != nil {
				return err
			}
			continue
		}
		if i == 0 {
			fmt.Fprintln(table, "SERIAL\tSAVED\tTO\tNUMBER\tSTATE")
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%s\n", record.Serial, minute(record.Time), r.nameOf(&record), record.Number, result.outcome())
	}
	return table.Flush()
}

func (r *sentRun) nameOf(record *client.Record) string {
	if r.names == nil {
		r.names = r.nameBook()
	}
	if name := r.names[record.Address]; name != "" {
		return name
	}
	if record.To == (client.Identity{}) {
		return "address " + record.Address.String()
	}
	return record.To.String()
}

func (r *sentResult) outcome() string {
	words := []string{string(r.State)}
	add := func(holds bool, format string, args ...any) {
		if holds {
			words = append(words, fmt.Sprintf(format, args...))
		}
	}
	add(r.State == client.StatePending && !r.Accepted.IsZero(), "accepted")
	add(r.Stamped, "stamped")
	add(!r.Confirmed.IsZero(), "confirmed %s", minute(r.Confirmed))
	if e := r.Envelope; e != nil {
		add(e.Name != "", "file %q", e.Name)
	}
	add(r.Owed != "", "its receipt is yet to be written to %q", r.Owed)
	add(r.Reason != "", "%q", r.Reason)
	return strings.Join(words, ", ")
}
