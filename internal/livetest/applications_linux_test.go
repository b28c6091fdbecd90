package livetest

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// TestApplications puts faults at the application's end of a healthy network.
func TestApplications(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts 28 processes")
	}
	t.Parallel()
	bin := build(t)
	net := start(t, bin)
	for _, c := range []struct {
		name string
		test func(*live)
	}{
		{"send says saved only if it is", sendSaysSavedOnlyIfItIs},
		{"send says which lines it has not taken", sendSaysWhichLinesItHasNotTaken},
		{"send starts again after a first start on a full disk", sendStartsAgainAfterAFullDisk},
		{"recv syncs a file before it acknowledges", recvSyncsBeforeItAcknowledges},
		{"recv leaves what a pipe's reader has not taken", recvLeavesWhatAPipeHolds},
		{"recv shows an empty message", recvShowsAnEmptyMessage},
		{"a gateway keeps what it answered 202", gatewayKeepsWhatItAnswered202},
		{"a gateway whose journal fails stays in step", gatewayStaysInStepWhenItsJournalFails},
		{"a restored gateway catches up", restoredGatewayCatchesUp},
		{"a copy of a gateway repeats a delivery", gatewaysCopyRepeatsADelivery},
		{"a gateway with an old memory catches up", gatewayWithAnOldMemoryCatchesUp},
		{"a restored gateway repeats no deleted key", restoredGatewayRepeatsNoDeletedKey},
		{"a restored gateway loses nothing behind a deleted key", restoredGatewayLosesNothingBehindADeletedKey},
		{"a gateway with an old memory knows of deletions", gatewayWithAnOldMemoryKnowsOfDeletions},
		{"a key that another gateway deletes on its way arrives once", keyThatACopyDeletesOnItsWayArrivesOnce},
		{"a gateway that is restored late repeats nothing", gatewayRestoredLateRepeatsNothing},
		{"a gateway is restored from a torn backup", gatewayIsRestoredFromATornBackup},
		{"a gateway is backed up while it runs", gatewayIsBackedUpWhileItRuns},
		{"a gateway whose state is deleted saves nothing", gatewayWhoseStateIsDeletedSavesNothing},
		{"a gateway stamps its receipts as it stops", gatewayStampsItsReceiptsAsItStops},
		{"gateways of two devices send a key once", gatewaysOfTwoDevicesSendAKeyOnce},
		{"a gateway sends what a lost copy had claimed", gatewaySendsWhatALostCopyHadClaimed},
		{"a gateway sends a lost backlog that is posted at its start", gatewaySendsALostBacklogThatIsPostedAtItsStart},
		{"a gateway sends a lost file that is posted again", gatewaySendsALostFileThatIsPostedAgain},
		{"a gateway sends a lost backlog that is posted again", gatewaySendsALostBacklogThatIsPostedAgain},
		{"a gateway outgrows its mailbox", gatewayOutgrowsItsMailbox},
		{"either gateway answers for a key", eitherGatewayAnswersForAKey},
		{"two gateways share their keys", twoGatewaysShareTheirKeys},
		{"two gateways send a key once", twoGatewaysSendAKeyOnce},
		{"a gateway keeps its word through random faults", gatewayKeepsItsWord},
		{"a gateway whose client fails exits", gatewayExitsWhenItsClientFails},
		{"a gateway finds answers without waiting", gatewayFindsAnswersWithoutWaiting},
		{"a gateway knows of replies that its program has taken", gatewayKnowsOfRepliesThatItsProgramHasTaken},
		{"a gateway keeps answers to keys that only its log has", gatewayKeepsAnswersToKeysThatOnlyItsLogHas},
		{"a gateway knows of replies that its lost state had", gatewayKnowsOfRepliesThatItsLostStateHad},
		{"a gateway drops fetched mail that is discarded", gatewayDropsFetchedMailThatIsDiscarded},
		{"one letter does not block a webhook", oneLetterDoesNotBlockAWebhook},
		{"an acknowledgement after a restart skips no letter", acknowledgementAfterARestartSkipsNoLetter},
		{"rules that are made at once all stand", rulesThatAreMadeAtOnceAllStand},
		{"a forwarder cannot end a drain early", forwarderCannotEndADrainEarly},
		{"the path cannot end a drain early", pathCannotEndADrainEarly},
		{"the path cannot have a message given up", pathCannotHaveAMessageGivenUp},
		{"order holds across restarts without state", orderHoldsAcrossRestartsWithoutState},
		{"order holds between send and gateway", orderHoldsBetweenSendAndGateway},
		{"a restored sender does not claim an old receipt", restoredSenderClaimsNoOldReceipt},
		{"a restored sender does not deny a delivery", restoredSenderDeniesNoDelivery},
		{"a restored sender does not undo an acceptance", restoredSenderUndoesNoAcceptance},
		{"concurrent sends and a close lose nothing", concurrentSendsAndACloseLoseNothing},
		{"a receipt outlasts a failure to write it", receiptOutlastsAFailureToWriteIt},
		{"a receipt outlasts a timeout", receiptOutlastsATimeout},
		{"send is truthful whichever sync fails", sendIsTruthfulWhicheverSyncFails},
		{"verify refuses an empty claim", verifyRefusesAnEmptyClaim},
		{"keygen ends at a dangling link", keygenEndsAtADanglingLink},
	} {
		t.Run(c.name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			c.test(&live{T: t, net: net, bin: bin, ctx: ctx, dir: t.TempDir()})
		})
	}
}

// stateOf returns where a command keeps the state of a named identity.
func (l *live) stateOf(name, use string) string {
	return filepath.Join(l.dir, "lanternet", "identities", name, fmt.Sprintf("%s-%.8s", use, l.net.Network.ID))
}

// attempt runs a command, which may be under others such as prlimit, and returns its exit code and all its output.
func (l *live) attempt(stdin string, under []string, args ...string) (code int, output string) {
	cmd := l.command("lanternet", args...)
	if len(under) > 0 {
		path, err := exec.LookPath(under[0])
		if err != nil {
			l.Skipf("it needs %s", under[0])
		}
		cmd.Path, cmd.Args = path, slices.Concat(under, cmd.Args)
	}
	cmd.Stdin = strings.NewReader(stdin)
	out, _ := cmd.CombinedOutput()
	return cmd.ProcessState.ExitCode(), string(out)
}
