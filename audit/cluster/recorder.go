package cluster

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"time"
)

// Recorder is a running `edgeward backup follow`.
type Recorder struct {
	// Kill ends it at once, and waits for that.
	Kill    func()
	metrics string
}

var (
	metricsURL = regexp.MustCompile(`http://\S+/metrics`)
	savedUntil = regexp.MustCompile(`(?m)^edgeward_trail_saved_until_seconds\S* (\d+)`)
)

// Follow starts a recorder, and adds all that it says to operator.log.
func (l *Layout) Follow(keyspace, folder string) *Recorder {
	ctx, cancel := context.WithCancel(context.Background())
	command := l.AsAdmin(ctx, l.Binary, "backup", "follow", keyspace, "--to", folder, "--metrics", "127.0.0.1:0")
	said, err := command.StderrPipe()
	Must(err)
	Must(command.Start())
	lines, ended := bufio.NewScanner(said), make(chan struct{})
	lines.Scan()
	recorder := &Recorder{metrics: metricsURL.FindString(lines.Text()), Kill: func() { cancel(); <-ended }}
	go func() {
		defer close(ended)
		for lines.Scan() {
			l.note(fmt.Sprintf("the recorder of %s: %s\n", keyspace, lines.Text()))
		}
		_ = command.Wait() // It was killed.
	}()
	return recorder
}

// SavedUntil is the time before which it says that every change is saved.
func (r *Recorder) SavedUntil() (time.Time, error) {
	response, err := http.Get(r.metrics)
	if err != nil {
		return time.Time{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	match := savedUntil.FindSubmatch(body)
	if err != nil || match == nil {
		return time.Time{}, fmt.Errorf("the recorder's metrics are %q (%v)", body, err)
	}
	seconds, err := strconv.ParseInt(string(match[1]), 10, 64)
	return time.Unix(seconds, 0), err
}

// NewFolder is an empty one for backups.
func (l *Layout) NewFolder() string {
	folder, err := os.MkdirTemp(l.Folder, "backup-")
	Must(err)
	return folder
}

// FirstBackup is the oldest that is complete in a folder.
func FirstBackup(folder string) (string, error) {
	manifests, _ := filepath.Glob(filepath.Join(folder, "*", "manifest.json"))
	if len(manifests) == 0 {
		return "", fmt.Errorf("%s has no backup", folder)
	}
	return filepath.Dir(manifests[0]), nil
}
