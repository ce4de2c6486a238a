package edgeward

import (
	"fmt"
	"strings"
	"time"

	pb "edgeward.dev/edgeward/edgewardv1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

// Error says why an operation failed, and what became of it. [errors.Is] matches it with its
// [Fate], with its [Reason], and with its context's error if that is what ended it.
type Error struct {
	Reason Reason
	Fate   Fate
	// Message is for people.
	Message string
	// RequestID names a write whose outcome is unknown, to repeat it or to ask about it.
	RequestID RequestID
	// BirthZone is what a repeat of a call to [Client.Issue] needs besides that ID.
	BirthZone string

	cause      error
	retryAfter time.Duration
}

func (e *Error) Error() string { return "edgeward: " + e.Message }

// Is reports whether target is the error's fate or its reason.
func (e *Error) Is(target error) bool { return target == e.Fate || target == e.Reason }

// Unwrap returns the context's error, if the context ended the operation.
func (e *Error) Unwrap() error { return e.cause }

// Fate is what a caller may conclude from an error. Every [Error] has exactly one.
type Fate pb.Fate

const (
	// ErrUnknownOutcome means that it may have been applied, or may yet be, but at most once.
	ErrUnknownOutcome = Fate(pb.Fate_FATE_UNKNOWN)
	// ErrRetry means that it was not applied and never will be. Trying again may work.
	ErrRetry = Fate(pb.Fate_FATE_RETRY)
	// ErrRefused means that it was not applied, and trying again will not help.
	ErrRefused = Fate(pb.Fate_FATE_REFUSED)
)

func (f Fate) Error() string { return inWords(pb.Fate(f).String(), "FATE_") }

// Reason is the kind of a failure. The .proto describes each.
type Reason pb.Reason

// The reasons.
const (
	ErrOverloaded          = Reason(pb.Reason_REASON_OVERLOADED)
	ErrNotServing          = Reason(pb.Reason_REASON_NOT_SERVING)
	ErrUnavailable         = Reason(pb.Reason_REASON_UNAVAILABLE)
	ErrTimedOut            = Reason(pb.Reason_REASON_TIMED_OUT)
	ErrTooManyWatches      = Reason(pb.Reason_REASON_TOO_MANY_WATCHES)
	ErrUnreachable         = Reason(pb.Reason_REASON_UNREACHABLE)
	ErrTooManyConnections  = Reason(pb.Reason_REASON_TOO_MANY_CONNECTIONS)
	ErrNotPlaced           = Reason(pb.Reason_REASON_NOT_PLACED)
	ErrContended           = Reason(pb.Reason_REASON_CONTENDED)
	ErrBadToken            = Reason(pb.Reason_REASON_BAD_TOKEN)
	ErrTokenExpired        = Reason(pb.Reason_REASON_TOKEN_EXPIRED)
	ErrTokenRevoked        = Reason(pb.Reason_REASON_TOKEN_REVOKED)
	ErrForbidden           = Reason(pb.Reason_REASON_FORBIDDEN)
	ErrNoSuchKeyspace      = Reason(pb.Reason_REASON_NO_SUCH_KEYSPACE)
	ErrNoSuchPartition     = Reason(pb.Reason_REASON_NO_SUCH_PARTITION)
	ErrNoSuchSite          = Reason(pb.Reason_REASON_NO_SUCH_SITE)
	ErrNoSuchGroup         = Reason(pb.Reason_REASON_NO_SUCH_GROUP)
	ErrCannotPlace         = Reason(pb.Reason_REASON_CANNOT_PLACE)
	ErrOvertaken           = Reason(pb.Reason_REASON_OVERTAKEN)
	ErrPinned              = Reason(pb.Reason_REASON_PINNED)
	ErrUnsafeChange        = Reason(pb.Reason_REASON_UNSAFE_CHANGE)
	ErrMalformed           = Reason(pb.Reason_REASON_MALFORMED)
	ErrBadName             = Reason(pb.Reason_REASON_BAD_NAME)
	ErrEmptyKey            = Reason(pb.Reason_REASON_EMPTY_KEY)
	ErrKeyTooLarge         = Reason(pb.Reason_REASON_KEY_TOO_LARGE)
	ErrValueTooLarge       = Reason(pb.Reason_REASON_VALUE_TOO_LARGE)
	ErrTooManySteps        = Reason(pb.Reason_REASON_TOO_MANY_STEPS)
	ErrTransactionTooLarge = Reason(pb.Reason_REASON_TRANSACTION_TOO_LARGE)
	ErrRequestTooLarge     = Reason(pb.Reason_REASON_REQUEST_TOO_LARGE)
	ErrPartitionFull       = Reason(pb.Reason_REASON_PARTITION_FULL)
	ErrNotAnInteger        = Reason(pb.Reason_REASON_NOT_AN_INTEGER)
	ErrOverflow            = Reason(pb.Reason_REASON_OVERFLOW)
	ErrResultsFull         = Reason(pb.Reason_REASON_RESULTS_FULL)
	ErrBadRequestID        = Reason(pb.Reason_REASON_BAD_REQUEST_ID)
	ErrRequestIDReused     = Reason(pb.Reason_REASON_REQUEST_ID_REUSED)
	ErrRequestIDFromFuture = Reason(pb.Reason_REASON_REQUEST_ID_FROM_FUTURE)
	ErrRequestIDExpired    = Reason(pb.Reason_REASON_REQUEST_ID_EXPIRED)
	ErrChangesGone         = Reason(pb.Reason_REASON_CHANGES_GONE)
	ErrFinished            = Reason(pb.Reason_REASON_FINISHED)
)

func (r Reason) Error() string { return inWords(pb.Reason(r).String(), "REASON_") }

func inWords(name, prefix string) string {
	words := strings.ReplaceAll(strings.TrimPrefix(name, prefix), "_", " ")
	return "edgeward: " + strings.ToLower(words)
}

func newError(reason Reason, fate Fate, format string, args ...any) *Error {
	return &Error{Reason: reason, Fate: fate, Message: fmt.Sprintf(format, args...)}
}

func errorFrom(e *pb.Error) *Error {
	fate := Fate(e.GetFate())
	if fate != ErrRetry && fate != ErrRefused {
		// A fate from a newer node must not pass for a promise that nothing happened.
		fate = ErrUnknownOutcome
	}
	return &Error{Reason: Reason(e.GetReason()), Fate: fate, Message: e.GetMessage(), retryAfter: fromMillis(e.GetRetryAfterMs())}
}

// connectionError says why a connection was of no use. It says nothing of the calls sent on it.
func connectionError(address string, err error, trailer metadata.MD) *Error {
	var refusal pb.Error
	if given := trailer.Get("edgeward-error-bin"); len(given) == 1 &&
		proto.Unmarshal([]byte(given[0]), &refusal) == nil {
		return errorFrom(&refusal)
	}
	return newError(ErrUnreachable, ErrRetry, "cannot reach %s: %v", address, err)
}
