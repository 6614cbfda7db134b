package monitoring

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// client connects directly, whatever HTTP_PROXY says.
var client = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 5 * time.Second}

// Fetch returns the body of path from the monitoring server at address. A status other than 200 is an error.
func Fetch(ctx context.Context, address, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s: %s", request.URL, response.Status, bytes.TrimSpace(body))
	}
	return body, err
}
