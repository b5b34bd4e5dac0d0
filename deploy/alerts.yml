# Prometheus rules for a nightly model. docs/reference/watching.md says where the metrics come from.
groups:
  - name: nightjar
    rules:
      - alert: NightjarModelIsStale
        expr: time() - nightjar_model_last_success_timestamp_seconds > 28 * 3600
        for: 5m
        annotations:
          summary: "Nothing was published in {{ $labels.model }} for over 28 hours."
      - alert: NightjarModelIsUnreadable
        expr: nightjar_model_readable == 0
        for: 15m
        annotations:
          summary: "{{ $labels.model }} has no whole model. See `nightjar versions`."
      - alert: NightjarGateRefused
        expr: nightjar_gate_objection and ignoring (check) nightjar_gate_refused == 1
        annotations:
          summary: "The check {{ $labels.check }} refused the latest version of {{ $labels.model }}."
      - alert: NightjarRunFailed
        # Code 3 is a refusal, which the rule above reports until someone promotes the model.
        expr: nightjar_run_exit_code != 0 != 3
        annotations:
          summary: "The last job for {{ $labels.model }} ended with code {{ $value }}."
      - alert: NightjarLossHasRisen
        expr: nightjar_model_held_out_loss > 1.1 * quantile_over_time(0.5, nightjar_model_held_out_loss[14d])
        annotations:
          summary: "The held-out loss of {{ $labels.model }} is 10% above its usual level."
      - alert: NightjarModelIsMiscalibrated
        expr: abs(ln(nightjar_model_calibration_ratio)) > 0.223  # A factor of 1.25.
        annotations:
          summary: "The clicks that {{ $labels.model }} predicts are off by over a quarter."
      - alert: NightjarServiceIsBehind
        expr: nightjar_serve_behind == 1
        for: 15m
        annotations:
          summary: "{{ $labels.instance }} cannot take up the current version of {{ $labels.model }}. See its log."
      - alert: NightjarMetricsAreMissing
        expr: absent(nightjar_model_readable)
        for: 1h
        annotations:
          summary: No model's metrics are being collected, so the other alerts cannot fire.
