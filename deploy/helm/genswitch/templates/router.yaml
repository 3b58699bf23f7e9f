{{- $context := dict "root" . "role" "router" }}
{{- $labels := include "genswitch.labels" $context }}
{{- $scheme := ternary "HTTP" "HTTPS" (empty .Values.router.tlsSecret) }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-router
  labels: {{ $labels }}
spec:
  type: {{ .Values.router.serviceType }}
  selector: {{ $labels }}
  ports:
    - {name: api, port: 7700}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-router
  labels: {{ $labels }}
spec:
  replicas: {{ .Values.router.replicas }}
  strategy:
    rollingUpdate: {maxUnavailable: 0}
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7701"}
    spec:
      {{- include "genswitch.podFields" $context | nindent 6 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ $labels }}
      containers:
        - name: router
          {{- include "genswitch.containerFields" $context | nindent 10 }}
          args:
            - router
            - --credentials=/etc/genswitch/credentials
            - --listen=0.0.0.0:7700
            - --metrics-listen=0.0.0.0:7701
            - --join={{ include "genswitch.nodeDomain" . }}:7710
            - --log-format=json
            {{- if .Values.router.tlsSecret }}
            - --tls-cert=/etc/genswitch/tls/tls.crt
            - --tls-key=/etc/genswitch/tls/tls.key
            {{- else if .Values.router.allowPlainHTTP }}
            - --allow-plain-http
            {{- else }}
            {{- fail "set router.tlsSecret, or router.allowPlainHTTP behind a proxy that ends TLS" }}
            {{- end }}
            {{- range .Values.router.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: api, containerPort: 7700}
            - {name: metrics, containerPort: 7701}
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 6
          livenessProbe:
            httpGet: {path: /healthz, port: api, scheme: {{ $scheme }}}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          # The Service stops sending requests meanwhile.
          lifecycle:
            preStop:
              sleep: {seconds: 5}
          volumeMounts:
            - {name: credentials, mountPath: /etc/genswitch/credentials, readOnly: true}
            {{- if .Values.router.tlsSecret }}
            - {name: tls, mountPath: /etc/genswitch/tls, readOnly: true}
            {{- end }}
      volumes:
        - {{ include "genswitch.credentialsVolume" $context | indent 10 | trim }}
        {{- with .Values.router.tlsSecret }}
        - name: tls
          secret:
            secretName: {{ quote . }}
            defaultMode: 0440
        {{- end }}
