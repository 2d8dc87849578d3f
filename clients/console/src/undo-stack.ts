// A page has one undo stack, so Ctrl+Z in one field can restore the former value of another.

type TextField = HTMLInputElement | HTMLTextAreaElement;

/** Keeps every edit of `input` off the undo stack. */
export function disableUndo(input: HTMLInputElement): void {
  input.addEventListener("input", () => clearUndoSteps(input));
  // For browsers that keep the undo steps of a removed element.
  input.addEventListener("beforeinput", (event) => {
    if (event.inputType.startsWith("history")) event.preventDefault();
  });
}

export function clearUndoStack(): void {
  document.querySelectorAll<TextField>("input, textarea").forEach(clearUndoSteps);
}

/** A browser discards the undo steps of an element that leaves the document. Setting `value` keeps them. */
function clearUndoSteps(field: TextField): void {
  const hasFocus = field === document.activeElement;
  const { selectionStart, selectionEnd } = field;
  field.parentNode?.insertBefore(field, field.nextSibling);
  if (!hasFocus) return;
  field.focus();
  if (selectionStart !== null) field.setSelectionRange(selectionStart, selectionEnd);
}
