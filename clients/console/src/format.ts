import { LtqError } from "@ltq/client";

export function formatCount(count: number, singularNoun: string): string {
  return `${count.toLocaleString()} ${singularNoun}${count === 1 ? "" : "s"}`;
}

export function formatSeconds(milliseconds: number): string {
  return `${(milliseconds / 1000).toLocaleString(undefined, { maximumFractionDigits: 2 })} s`;
}

export function formatError(error: unknown): string {
  return error instanceof LtqError ? `${error.code}: ${error.message}` : String(error);
}
