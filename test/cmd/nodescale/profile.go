package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/leasefs/leasefs/internal/localcluster"
)

const (
	// A phase that runs overrunInterval longer than planned is profiled, and again after each further interval, up to maxProfileCount times.
	overrunInterval   = 10 * time.Second
	maxProfileCount   = 3
	profiledNodeCount = 6
)

// profileClient outlasts the overload that it records, and connects directly, whatever HTTP_PROXY says.
var profileClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: time.Minute}

var profilePathsBySuffix = map[string]string{
	"cpu.pprof": "/debug/pprof/profile?seconds=3", "goroutines.txt": "/debug/pprof/goroutine?debug=1", "metrics.txt": "/metrics",
}

// startOverrunProfiles profiles the replicas and the oldest and newest of nodes if stop has not been called after duration.
func (c *cluster) startOverrunProfiles(phase string, duration time.Duration, nodes []localcluster.Node) (stop func()) {
	processes := listReplicaProcesses(c.state.Replicas)
	for index, node := range nodes {
		if index < profiledNodeCount/2 || index >= len(nodes)-profiledNodeCount/2 {
			processes = append(processes, node.Process)
		}
	}
	ended := make(chan struct{})
	var task sync.WaitGroup
	task.Go(func() {
		for index, delay := 0, duration+overrunInterval; index < maxProfileCount; index, delay = index+1, overrunInterval {
			select {
			case <-ended:
				return
			case <-time.After(delay):
			}
			directory := filepath.Join(*profileDirectory, fmt.Sprint(phase, "-", index))
			loadAverage, _ := os.ReadFile("/proc/loadavg")
			log.Printf("phase %q overruns, so profiles go to %s; load average: %s", phase, directory, loadAverage)
			if err := saveProfiles(directory, processes); err != nil {
				log.Printf("some profiles are missing, as are those of a killed process: %.500v", err)
			}
		}
	})
	return func() {
		close(ended)
		task.Wait()
	}
}

func saveProfiles(directory string, processes []localcluster.Process) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	var downloads sync.WaitGroup
	failures := make([]error, len(processes))
	for index, process := range processes {
		downloads.Go(func() {
			for suffix, path := range profilePathsBySuffix {
				failures[index] = errors.Join(failures[index], downloadFile("http://"+process.MetricsAddress+path, filepath.Join(directory, process.Name+"."+suffix)))
			}
		})
	}
	downloads.Wait()
	return errors.Join(failures...)
}

func downloadFile(url, path string) error {
	request, err := http.NewRequestWithContext(context.Background(), http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := profileClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return errors.Join(err, os.WriteFile(path, content, 0o644))
}

func listReplicaProcesses(replicas []localcluster.Replica) (processes []localcluster.Process) {
	for _, replica := range replicas {
		processes = append(processes, replica.Process)
	}
	return processes
}

// cpuSample has the CPU seconds that each process has used until takenAt.
type cpuSample struct {
	takenAt      time.Time
	secondsByPID map[int]float64
}

func sampleCPU(processes []localcluster.Process) cpuSample {
	sample := cpuSample{time.Now(), map[int]float64{}}
	for _, process := range processes {
		if running, err := procfs.NewProc(process.PID); err == nil {
			if status, err := running.Stat(); err == nil {
				sample.secondsByPID[process.PID] = status.CPUTime()
			}
		}
	}
	return sample
}

// measureCores returns the mean number of cores that those of processes which still exist have used since the sample.
func (s cpuSample) measureCores(processes []localcluster.Process) (coreCount float64) {
	for pid, seconds := range sampleCPU(processes).secondsByPID {
		coreCount += (seconds - s.secondsByPID[pid]) / time.Since(s.takenAt).Seconds()
	}
	return coreCount
}
