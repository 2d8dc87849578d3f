import { getElement } from "./dom.js";

/** Adds the mouse and keyboard behavior of WAI-ARIA tabs to the tab list `id`, and selects its first tab. */
export function initializeTabs(id: string, onSelect?: (tabId: string) => void): void {
  const tabs = [...getElement(id, HTMLElement).querySelectorAll("button")];
  const selectTab = (selectedTab: HTMLElement) => {
    for (const tab of tabs) {
      tab.ariaSelected = String(tab === selectedTab);
      tab.tabIndex = tab === selectedTab ? 0 : -1;
      getElement(tab.getAttribute("aria-controls") ?? "", HTMLElement).hidden = tab !== selectedTab;
    }
    onSelect?.(selectedTab.id);
  };
  tabs.forEach((tab, index) => {
    const targetsByKey: Partial<Record<string, HTMLElement>> = {
      ArrowLeft: tabs.at(index - 1),
      ArrowRight: tabs[(index + 1) % tabs.length],
      Home: tabs[0],
      End: tabs.at(-1),
    };
    tab.addEventListener("click", () => selectTab(tab));
    tab.addEventListener("keydown", (event) => {
      const target = targetsByKey[event.key];
      if (!target) return;
      event.preventDefault();
      selectTab(target);
      target.focus();
    });
    if (index === 0) selectTab(tab);
  });
}
