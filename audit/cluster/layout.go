// Package cluster sets nodes up and runs them, using only the commands of docs/running.md and the
// rules file of docs/fault-injection.md.
package cluster

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"edgeward.dev/audit/client"
)

// Node is one node's place.
type Node struct {
	ID, Zone                   int
	Site                       string
	PeerAddress, ClientAddress string
}

// Layout is a cluster's nodes, and the folder with its topology and secrets.
type Layout struct {
	Binary, Folder string
	Nodes          []Node
	// Zones lists each zone's nodes.
	Zones [][]int
}

// NewLayout makes zones of the given sizes, each of three sites, and deals their nodes out to hosts.
// Node n listens at port+2n and the one after.
func NewLayout(binary, folder string, sizes []int, hosts []string, port int) *Layout {
	l := &Layout{Binary: binary, Folder: folder, Zones: make([][]int, len(sizes))}
	for zone, size := range sizes {
		for i := range size {
			id := len(l.Nodes)
			host, site := hosts[id%len(hosts)], fmt.Sprintf("%s-s%d", ZoneName(zone), i*3/size)
			l.Nodes = append(l.Nodes, Node{id, zone, site,
				fmt.Sprintf("%s:%d", host, port+2*id+1), fmt.Sprintf("%s:%d", host, port+2*id)})
			l.Zones[zone] = append(l.Zones[zone], id)
		}
	}
	return l
}

// ZoneName is a zone's name in the topology.
func ZoneName(zone int) string { return fmt.Sprintf("z%d", zone) }

// Path is inside the cluster's folder.
func (l *Layout) Path(parts ...string) string {
	return filepath.Join(append([]string{l.Folder}, parts...)...)
}

// Prepare writes the topology and makes the secrets.
func (l *Layout) Prepare() error {
	text := "cluster = \"audit\"\n"
	for zone, ids := range l.Zones {
		text += fmt.Sprintf("[[zones]]\nname = %q\n", ZoneName(zone))
		for other := range zone {
			text += fmt.Sprintf("round_trip_ms.%s = %d\n", ZoneName(other), 30+10*(zone-other))
		}
		for i, id := range ids {
			node := l.Nodes[id]
			if i == 0 || node.Site != l.Nodes[id-1].Site {
				text += fmt.Sprintf("[[zones.sites]]\nname = %q\n", node.Site)
			}
			text += fmt.Sprintf("[[zones.sites.nodes]]\nid = %d\npeer_address = %q\nclient_address = %q\n",
				id, node.PeerAddress, node.ClientAddress)
		}
	}
	if err := os.MkdirAll(l.Folder, 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(l.Path("topology.toml"), []byte(text), 0o644); err != nil {
		return err
	}
	_, err := l.Command("certs", "init", "--topology", l.Path("topology.toml"), "--secrets", l.Path("secrets"))
	return err
}

// Command runs `edgeward` to its end, and returns what it printed.
func (l *Layout) Command(args ...string) (string, error) {
	var complaint strings.Builder
	command := exec.Command(l.Binary, args...)
	command.Stderr = &complaint
	out, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("edgeward %v: %w: %s", args, err, &complaint)
	}
	return strings.TrimSpace(string(out)), nil
}

// AdminToken signs a token with the cluster's key.
func (l *Layout) AdminToken() (string, error) {
	return l.Command("token", "create", "audit", "--access", "admin", "--secrets", l.Path("secrets"))
}

// Trust accepts only this cluster's nodes.
func (l *Layout) Trust() (*tls.Config, error) {
	authority, err := os.ReadFile(l.Path("secrets", "ca.pem"))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	return &tls.Config{RootCAs: roots}, err
}

// Dial returns an administrator's connection to each node.
func (l *Layout) Dial() ([]*client.Node, error) {
	token, err := l.AdminToken()
	if err != nil {
		return nil, err
	}
	trust, err := l.Trust()
	if err != nil {
		return nil, err
	}
	nodes := make([]*client.Node, len(l.Nodes))
	for id, node := range l.Nodes {
		if nodes[id], err = client.Dial(id, node.ClientAddress, trust, token); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}
