// The page shares the explorer's notices.js, which lies beside the bundle.

import type { Alarms, StatusResponse } from '../src/index.js';

export function showNotices(news: { status?: StatusResponse; alarms?: Alarms; trouble?: string | false }): void;
