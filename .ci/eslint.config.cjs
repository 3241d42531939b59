// For .ci/lint, which puts these packages on NODE_PATH.
module.exports = [require("@eslint/js").configs.recommended, ...require("typescript-eslint").configs.recommended];
