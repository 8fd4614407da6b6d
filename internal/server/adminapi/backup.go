package adminapi

import (
	"net/http"
)

func (c Config) serveBackup(writer http.ResponseWriter, request *http.Request) {
	l, err := c.confirmLeadership(request.Context())
	if err != nil {
		writeError(writer, request, err)
		return
	}
	if err := l.state.WriteSnapshot(writer); err != nil {
		c.Logger.Warn("backup failed", "error", err)
		panic(http.ErrAbortHandler) // Breaks the connection, so the client cannot take the response as complete.
	}
}
