// Promise 1: each document is read from its own host's server.
// Trigger: as in providers-default-backend-answers, but the default backend hosts most pods, and answers for any other host with its first pod.
process.env.TRIGGER = 'fallback-pod';
await import('./providers-default-backend-answers.mjs');
