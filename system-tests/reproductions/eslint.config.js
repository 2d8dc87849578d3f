import eslint from '@eslint/js';
import globals from 'globals';

// The functions that a script evaluates in a page use the browser's globals.
export default [eslint.configs.recommended, { languageOptions: { globals: { ...globals.node, ...globals.browser } } }];
