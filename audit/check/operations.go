package check

import (
	"fmt"
	"slices"
	"time"

	"edgeward.dev/audit/pb"
	"edgeward.dev/audit/record"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// Done is told how a step of a runbook ended, after it has been repeated for long enough.
func Done(verdict *Verdict, promise Promise, err error) {
	verdict.Require(promise, err == nil, "at %v: %v", record.Now(), err)
}

// Decided tells whether the cluster has either made a change of membership or refused it.
func Decided(err error) bool { return err == nil || status.Code(err) == codes.FailedPrecondition }

// Refused is told the answer to a change of membership that would break a promise.
func Refused(verdict *Verdict, what string, err error) {
	verdict.Require(Membership, err != nil && Decided(err), "%s was not refused: %v", what, err)
}

// Edge requires a write at a limit to raise the version by one. One past it must have the documented
// reason, and change nothing.
func Edge(verdict *Verdict, name string, reason pb.Reason, reply *pb.Reply, raised uint64) {
	right := reply.GetError().GetReason() == reason && raised == 0
	if reason == pb.Reason_REASON_REQUEST_ID_FROM_FUTURE {
		right = right && reply.GetError().GetFate() == pb.Fate_FATE_RETRY
	} else if reason == pb.Reason_REASON_UNSPECIFIED {
		right = reply.GetWrite() != nil && raised == 1
	}
	verdict.Require(Limits, right, "%s should give %v, but gave %.300v and raised the version by %d", name, reason, reply, raised)
}

// Retried requires the retry of an applied write to give the first result, and to change nothing.
func Retried(verdict *Verdict, name string, first, again *pb.Reply, raised uint64) {
	right := again.GetWrite() != nil && first.GetWrite() != nil && sameResult(first.GetWrite(), again.GetWrite()) && raised == 0
	verdict.Require(Limits, right, "%s gave %.300v, but its retry gave %.300v and raised the version by %d", name, first, again, raised)
}

// Revoked requires a watch to end, and to be told of no write that began after its node had turned its
// token away.
func Revoked(verdict *Verdict, partition string, secret, told uint64, ended bool) {
	verdict.Require(Credentials, told < secret && ended,
		"%s: a revoked token's watch was told version %d, and %d was written after the revocation (ended: %v)", partition, told, secret, ended)
}

// Listed requires a node to list each keyspace whose creation was acknowledged, with those settings.
// So of two racing creations with different settings, only one can have been.
func Listed(verdict *Verdict, node int, created, listed []*pb.Keyspace) {
	for _, keyspace := range created {
		found := slices.ContainsFunc(listed, func(k *pb.Keyspace) bool {
			// The node names the edition, which is no setting.
			settings := proto.CloneOf(k)
			settings.Edition = keyspace.Edition
			return proto.Equal(settings, keyspace)
		})
		verdict.Require(Keyspaces, found, "n%d does not list %v", node, keyspace)
	}
}

// Confined requires a partition never to have been led outside its keyspace's zones, and no node
// outside them to hold a copy.
func Confined(verdict *Verdict, history *record.Partition, allowed, holding []string) bool {
	j := newJudge(verdict, history)
	for _, attempt := range j.Attempts {
		if location := attempt.Reply.GetLocation(); location != nil {
			j.require(Keyspaces, slices.Contains(allowed, location.Zone), "%v, outside %v", attempt, allowed)
		}
	}
	for _, zone := range holding {
		j.require(Keyspaces, slices.Contains(allowed, zone), "%s holds a copy, outside %v", zone, allowed)
	}
	return j.clean
}

// Pinned is for a partition that is only ever pinned to one site. Once that has been acknowledged, the
// pin must always be shown, and no move to another site may succeed.
func Pinned(verdict *Verdict, history *record.Partition) bool {
	j := newJudge(verdict, history)
	site, since := "", never
	for _, attempt := range j.Attempts {
		if pin := attempt.Call.GetPin(); pin != nil && attempt.Succeeded() {
			site, since = pin.GetSite(), min(since, attempt.End)
		}
	}
	for _, attempt := range j.Attempts {
		if attempt.Start < since || attempt.Reply == nil {
			continue
		}
		if move := attempt.Call.GetMove(); move != nil && move.Site != site {
			j.require(Pins, !attempt.Succeeded(), "%v, though pinned to %s", attempt, site)
		} else if location := attempt.Reply.GetLocation(); location != nil {
			j.require(Pins, location.GetPinned() == site, "%v, though pinned to %s", attempt, site)
		}
	}
	return j.clean
}

// StillPinned requires each answer that gives a location to show the latest pin.
func StillPinned(verdict *Verdict, site string, attempts ...*record.Attempt) {
	for _, attempt := range attempts {
		location := attempt.Reply.GetLocation()
		verdict.Require(Pins, location == nil || location.GetPinned() == site, "%v, though last pinned to %s", attempt, site)
	}
}

// LedIn is nil if the answer to a move, a pin or a locate shows a leader in the zone.
func LedIn(attempt *record.Attempt, zone string) error {
	if attempt.Reply.GetLocation().GetZone() != zone {
		return fmt.Errorf("not led in %s: %v", zone, attempt)
	}
	return nil
}

// Undisturbed requires success of every request that was sent during a restart, or while a link was bad.
// Overload is excused during a flood, which is there to cause it, and for a second after. So is a move to the
// site of a node that says that it is slow, which docs/using/placement.md refuses.
func Undisturbed(verdict *Verdict, promise Promise, while string, attempts []*record.Attempt, floods *record.Periods) {
	for _, attempt := range attempts {
		crowdedOut := attempt.Failed(pb.Reason_REASON_OVERLOADED) && floods.Overlap(attempt.Start-time.Second, attempt.End)
		excused := crowdedOut || attempt.Call.GetMove() != nil && attempt.Slow && attempt.Failed(pb.Reason_REASON_NOT_PLACED)
		verdict.Require(promise, attempt.Succeeded() || excused, "%v, while %s", attempt, while)
	}
}

// Succession is a partition's ballot before its leader was told to stop, and some time after.
type Succession struct{ Before, After *pb.Ballot }

// HandedOff counts those that needed no election, which raises the round. A patient request outlasts an
// election, so only this shows that a node hands off. It requires no more than a majority, since a busy
// machine can cause an election at any time.
func HandedOff(verdict *Verdict, successions []Succession) (count int) {
	for _, s := range successions {
		if s.After.GetRound() == s.Before.GetRound() && s.After.GetHop() > s.Before.GetHop() {
			count++
		}
	}
	verdict.Require(Rolling, 2*count > len(successions), "only %d of %d partitions were handed off", count, len(successions))
	return count
}
