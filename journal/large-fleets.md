# Large fleets

## Admission

Heads bundle registrations. See `RegistrationBundler`.
