package cli

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/cluster/transport"
)

const credentialsReloadInterval = time.Second

// followCredentials reloads a server's certificates, and keeps their metrics current, until ctx ends.
func followCredentials(ctx context.Context, credentials *transport.Credentials, logger *slog.Logger, registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "genswitch_certificate_expiry_timestamp_seconds", Help: "First end of validity in the chain of the internal certificate."},
		func() float64 { return float64(credentials.GetExpiryTime().Unix()) })
	fingerprint := factory.NewGaugeVec(prometheus.GaugeOpts{Name: "genswitch_credentials_info", Help: "1 for the fingerprint of the credentials in use."}, []string{"fingerprint"})
	failed := factory.NewGauge(prometheus.GaugeOpts{Name: "genswitch_credentials_reload_failed", Help: "1 while the files of the credentials are invalid or incomplete."})
	for hasFailed := false; ; {
		if fingerprint.WithLabelValues(credentials.GetFingerprint()).Set(1); !ctxtime.TrySleep(ctx, credentialsReloadInterval) {
			return
		}
		isChanged, err := credentials.ReloadCertificates()
		err = cmp.Or(err, credentials.CheckStartupFiles())
		if isChanged {
			fingerprint.Reset()
			logger.Info("reloaded the credentials", "fingerprint", credentials.GetFingerprint())
		}
		if err != nil && !hasFailed {
			logger.Warn("the files of the credentials are invalid", "error", err)
		}
		if hasFailed = err != nil; hasFailed {
			failed.Set(1)
		} else {
			failed.Set(0)
		}
	}
}
