package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/localcluster"
)

// probeKind is a sequence of calls that touches only the files of two nodes. Each directory is the same one on another mount.
type probeKind struct {
	name string
	run  func(writerDirectory, readerDirectory string, sequence int) error
}

var probeKinds = []probeKind{
	{"publish", publishAndRead},
	{"append", func(directory, _ string, sequence int) error {
		return appendAndRead(directory, directory, "private", sequence)
	}},
	{"append+read", func(writer, reader string, sequence int) error {
		return appendAndRead(writer, reader, "shared", sequence)
	}},
}

func publishAndRead(writerDirectory, readerDirectory string, sequence int) error {
	name := fmt.Sprint("file", sequence)
	content := bytes.Repeat([]byte(filepath.Base(writerDirectory)+name), 200)
	if err := os.WriteFile(filepath.Join(writerDirectory, name), content, 0o644); err != nil {
		return err
	} else if err := checkContent(filepath.Join(readerDirectory, name), content); err != nil {
		return err
	}
	return os.Remove(filepath.Join(writerDirectory, name))
}

// appendAndRead changes the size of an existing file, of which other nodes may have to be notified.
func appendAndRead(writerDirectory, readerDirectory, name string, sequence int) error {
	file, err := os.OpenFile(filepath.Join(writerDirectory, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString(name)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return checkContent(filepath.Join(readerDirectory, name), bytes.Repeat([]byte(name), sequence+1))
}

func checkContent(path string, expected []byte) error {
	content, err := os.ReadFile(path)
	if err == nil && !bytes.Equal(content, expected) {
		return fmt.Errorf("WRONG ANSWER: %s has %d bytes that differ from the %d expected", path, len(content), len(expected))
	}
	return err
}

// probeSet runs each probeKind in a closed loop on each node, and records those of the surviving nodes.
type probeSet struct {
	isMeasuring, isStopped atomic.Bool
	loops                  sync.WaitGroup

	mutex     sync.Mutex
	latencies map[string][]time.Duration
	failures  []error
}

// startProbes has the next survivor read the files of each survivor. A victim reads its own.
func startProbes(directoryName string, nodes, survivors []localcluster.Node) (*probeSet, error) {
	for _, node := range nodes {
		if err := os.MkdirAll(filepath.Join(node.Mount, directoryName, node.Name), 0o755); err != nil {
			return nil, err
		}
	}
	p := &probeSet{latencies: map[string][]time.Duration{}}
	for _, node := range nodes {
		reader, index := node, slices.Index(survivors, node)
		if index >= 0 {
			reader = survivors[(index+1)%len(survivors)]
		}
		for _, kind := range probeKinds {
			p.loops.Go(func() {
				p.repeatProbe(kind, filepath.Join(node.Mount, directoryName, node.Name), filepath.Join(reader.Mount, directoryName, node.Name), index >= 0)
			})
		}
	}
	return p, nil
}

func (p *probeSet) repeatProbe(kind probeKind, writerDirectory, readerDirectory string, isSurvivor bool) {
	var err error
	for sequence, delay := 0, rand.N(*probeInterval); err == nil && !p.isStopped.Load(); sequence, delay = sequence+1, *probeInterval {
		time.Sleep(delay)
		start := time.Now()
		err = kind.run(writerDirectory, readerDirectory, sequence)
		latency := time.Since(start)
		p.mutex.Lock()
		if isSurvivor && err != nil {
			p.failures = append(p.failures, err)
		} else if isSurvivor && p.isMeasuring.Load() {
			p.latencies[kind.name] = append(p.latencies[kind.name], latency)
		}
		p.mutex.Unlock()
	}
}

// stop waits for the pending probes, at most for -call-timeout.
func (p *probeSet) stop(ctx context.Context) error {
	p.isStopped.Store(true)
	stopped := make(chan struct{})
	go func() {
		p.loops.Wait()
		close(stopped)
	}()
	select {
	case <-stopped:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(*callTimeout):
		return fmt.Errorf("probes are still pending after -call-timeout %v", *callTimeout)
	}
}

func (p *probeSet) summarize() (string, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var columns []string
	for _, kind := range probeKinds {
		if sorted := slices.Sorted(slices.Values(p.latencies[kind.name])); len(sorted) > 0 {
			columns = append(columns, fmt.Sprintf("%s %d/%d/%d", kind.name, sorted[len(sorted)/2].Milliseconds(), sorted[len(sorted)*99/100].Milliseconds(), sorted[len(sorted)-1].Milliseconds()))
		}
	}
	return fmt.Sprintf("%s; %d errors", strings.Join(columns, ", "), len(p.failures)), errors.Join(p.failures...)
}
