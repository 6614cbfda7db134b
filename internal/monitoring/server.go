// Package monitoring serves a process's Prometheus metrics, health and optional profiles over HTTP.
package monitoring

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
)

const (
	listenTimeout       = 10 * time.Second
	listenRetryInterval = 20 * time.Millisecond
)

// listenWithRetry waits up to listenTimeout for address, because umount returns before the previous node has exited.
func listenWithRetry(address string) (net.Listener, error) {
	deadline := time.Now().Add(listenTimeout)
	for isFirstAttempt := true; ; isFirstAttempt = false {
		listener, err := net.Listen("tcp", address)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return listener, err
		} else if isFirstAttempt {
			slog.Info("waiting for the metrics address, which is in use", "address", address, "timeout", listenTimeout)
		}
		time.Sleep(listenRetryInterval)
	}
}

// Config selects what Start serves.
type Config struct {
	// Address is the listen address. If it is empty, nothing is served.
	Address         string
	EnableProfiling bool
	// IncludeEtcdMetrics keeps the metrics that the linked etcd server registers in every process.
	IncludeEtcdMetrics bool
	// Handlers are additional routes, by ServeMux pattern.
	Handlers map[string]http.Handler
}

// Start serves the default Prometheus registry on /metrics, and on /health status 200, or 503 with the
// error of checkHealth. The returned function stops the server.
func Start(config Config, checkHealth func() error) (stop func(), err error) {
	if config.Address == "" {
		if config.EnableProfiling {
			return nil, errors.New("--pprof requires --metrics-listen")
		}
		return func() {}, nil
	}
	routes := http.NewServeMux()
	gatherer := prometheus.DefaultGatherer
	if !config.IncludeEtcdMetrics {
		gatherer = prometheus.GathererFunc(gatherWithoutEtcd)
	}
	routes.Handle("GET /metrics", promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{}))
	routes.HandleFunc("GET /health", func(response http.ResponseWriter, _ *http.Request) {
		if err := checkHealth(); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ok")
	})
	if config.EnableProfiling {
		routes.HandleFunc("/debug/pprof/", pprof.Index)
		routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
		routes.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
		routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	for pattern, handler := range config.Handlers {
		routes.Handle(pattern, handler)
	}
	listener, err := listenWithRetry(config.Address)
	if err != nil {
		return nil, fmt.Errorf("metrics address: %w", err)
	}
	server := &http.Server{Handler: routes, ReadHeaderTimeout: 10 * time.Second}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			slog.Error("metrics server failed", "error", err)
		}
	}()
	return func() { _ = server.Close() }, nil
}

func gatherWithoutEtcd() ([]*dto.MetricFamily, error) {
	families, err := prometheus.DefaultGatherer.Gather()
	return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool {
		return strings.HasPrefix(family.GetName(), "etcd_") || strings.HasPrefix(family.GetName(), "os_fd_")
	}), err
}
