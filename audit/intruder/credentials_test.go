package intruder

import (
	"testing"
	"time"
)

func TestOnlyAnUnknownKeyMayWaitForItsJudgement(t *testing.T) {
	in := &Intruder{admin: "header.claims.signature"}
	for _, c := range []struct {
		flaw, secret string
		waits        bool
	}{
		{"foreign", "other.claims.signature", true},
		{"altered at 1", "hAader.claims.signature", true},
		{"altered at 8", "header.cAaims.signature", false},
		{"of a retired key", "other.claims.signature", false},
		{"absent", "", false},
	} {
		if in.namesUnknownKey(c.flaw, c.secret) != c.waits {
			t.Errorf("a token that is %s must wait: %v", c.flaw, c.waits)
		}
	}
}

func TestPatienceIsSpentOnlyOnce(t *testing.T) {
	left, attempts := patience(100*time.Millisecond), 0
	neverReady := func() bool { attempts++; return true }
	left.repeatWhile(neverReady)
	before := attempts
	if left.repeatWhile(neverReady); before < 2 || attempts != before+1 {
		t.Errorf("%d attempts were made, and then %d more", before, attempts-before)
	}
}
