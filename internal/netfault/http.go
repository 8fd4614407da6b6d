package netfault

import (
	"context"
	"fmt"
	"net/http"
)

// ServeHTTP holds g on PUT and releases it on DELETE. The change is in effect
// when the response is sent.
func (g *Gate) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch request.Method {
	case http.MethodPut:
		g.Hold()
	case http.MethodDelete:
		g.Release()
	default:
		http.Error(writer, "use PUT to hold the gate or DELETE to release it", http.StatusMethodNotAllowed)
	}
}

// SetHeld holds or releases the Gate that another process serves at url.
func SetHeld(ctx context.Context, url string, isHeld bool) error {
	method := http.MethodDelete
	if isHeld {
		method = http.MethodPut
	}
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s: %s", method, url, response.Status)
	}
	return nil
}
